# N145: A restart of the gateway, as it began to catch up, lost the ended streams that it had not begun

State: fixed

Found by: a tester of N7's fix

**How it showed.** After an outage of ten minutes, the gateway was restarted 2.5 s after its first frame. It had begun 15 of about 50 streams that came and went, and 149 s of speech were in no stream.

**Cause.** Nodes told of those streams for 4 s, and then forgot them. Those that waited their turn were only in the gateway's memory.

**Fix.** A node remembers each until an announcement's `unbegun_from_slot` has passed its birth, and tells every new term again.
A successor leaves out as much of such a stream as the archive or its own journal has.
At first nodes forgot by `needed_from_slot`, which lags, so a successor with an empty disk and no archive fetched 2 of 8 streams twice.

**Test.** `tests/gateway/test_owed_sound.py::test_a_restart_while_ended_streams_wait_their_turn_loses_none_and_repeats_none`.

**Cost.** Keepers tell again after a takeover, and an announcement is 5 bytes longer.
