# N423: The captions said that their recogniser had failed, long after a gateway was back

State: fixed

Found by: a tester of the clients, with real processes.

**How it showed.** A room's first reader came while its gateway was away. `recogniser_failed` stayed true until somebody next spoke. That breaks P58.

**Cause.** The recogniser asked for the room's status first, and exited at the refusal. Only a caption cleared the flag.

**Fix.** A supervised recogniser waits for the room. Five heartbeats of a new one clear the flag too.

**Test.** The last two of `tests/proxy/test_recogniser_faults.py`.

**Cost.** A recogniser that fails at every phrase is shown as sound while nobody speaks.
