# N145: A restart of the gateway, as it began to catch up, lost the ended streams that it had not begun

State: fixed

Found by: a tester of N7's fix

**How it showed.** After an outage of ten minutes, the gateway was restarted 2.5 s after its first frame. It had begun 15 of about 50 streams that came and went, and 149 s of speech were in no stream.

**Cause.** Nodes told of those streams for 4 s, and then forgot them. Those that waited their turn were only in the gateway's memory.

**Fix.** A node remembers each until an announcement's `needed_from_slot` has passed its birth, and tells every new term again.
A successor leaves out as much of such a stream as the archive or its own journal has.

**Test.** `tests/gateway/test_owed_sound.py::test_a_restart_while_ended_streams_wait_their_turn_loses_none_and_repeats_none`.

**Cost.** Keepers tell again after a takeover. A successor fetches such a stream a second time if it cannot know that it was fetched: the announcement, its journal
and the archive's summary of the last 256 streams must all lack it, as when the archive is away and the disk is new. That was found by reading, and has not been run.
