# VC2: A paused talker's next stream had another person's speech from a blind spell

State: fixed

Found by: a tester of [paused streams](../replaced/paused-streams.md), and their developer's storms.

**How it showed.** After a dropout of the radio, a linked stream had 5 to 10 s of another person only. Storms missed the 1 dB promise about 100 times, where they had under 25.

**Cause.** A stream that is born just after a blind spell goes back to its start, as a bare microphone. Pauses made such births common.

**Fix.** Under loudspeakers no stream goes back so, and none pauses for a minute after a fault. With no loudspeakers, none pauses at all. [The figures](../replaced/paused-streams.md#under-faults) are of storms. The tester's script was not run again.

**Cost.** Under loudspeakers, what a talker with no stream says in a blind spell is nameless.

**Test.** `tests/node/test_under_loudspeakers.py::test_under_loudspeakers_no_stream_goes_back_through_a_blind_spell`

**Since then,** streams [no longer pause](../replaced/paused-streams.md#taken-back), and the tests of pauses have gone with them.
