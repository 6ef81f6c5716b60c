# CN2: `micmesh separate` took a file's channels to be in step

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** With inputs 10, 30 and 80 ms late in one file, 10 of 36 seconds came out right, and it exited with 0. The same tracks as four files gave 36.

**Cause.** A file's channels were one take, which is moved only as a whole. The library checked its channels, and the command did not.

**Fix.** Both ask `offline/one_clock.py`, which now also looks for slips. Channels that share no clock are each put in step as a file would be. The case now gives 36 of 36.
[time-in-files.md](../time-in-files.md) has the options.

**Test.** `tests/offline/test_spoilt_time.py`.

**Cost.** The check takes about 4 ms of one core for each second of each channel.
