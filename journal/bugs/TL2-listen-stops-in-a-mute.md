# TL2: `micmesh listen` stops during a mute of over 30 s

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** The room was muted for 35 s. The talker then went on in a linked stream, but `listen` had exited with 0 and said nothing (2 of 2). With a mute of 5 s it went on. Its help says that it stops when the talker leaves.
After a close it ran for 30 s, and not the stated 2 s. It then named the next meeting's streams as ones in which the talker may go on.

**Cause.** `_frames` (`commands/listen.py`) sets a timer of 30 s at the stream's end. That runs out whether the meeting is muted or the proxy is away.

**Fix.** When the wait ends, it asks for the meeting's state. After a mute or an outage the wait begins anew. It may still run on for 30 s after a close.

**Test.** `tests/client/test_whole_talker.py::test_it_waits_through_a_mute_of_any_length`.

**Rerun.** The tester's script was not run again.
