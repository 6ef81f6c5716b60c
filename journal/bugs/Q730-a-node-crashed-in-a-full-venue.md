# Q730: A node crashed in a venue of 1,020

State: fixed

Found by: [the benchmark of 8d0780c9](../a-room-in-one-core.md), on a processor with no AVX-512.

**How it showed.** One node crashed in each of two runs of three, at 3.4 s and at 53.1 s. Every frame was saved. The logs were not kept.

**Cause.** One of a pair keeps its partner's frames in reserve for two slots, unmade. When a plan takes a group from it, it drops that group's guard.
If the gateway then asked for a reserved frame, the head looked up that guard and raised `KeyError`. A starved room does both at once: its head is late, and it sheds the other.

It was found by reading. On virtual time, a late room that was made to shed a head every 2.6 s crashed so once in 90 s, and not with the fix.
Then one of three runs of the venue at cc0e9a8e crashed with this very traceback. The processor was a wrong lead: 60 s of a starved room of 8d0780c9,
with the AVX2 kernels under the address and undefined-behaviour sanitizers, reported nothing. Nor did about 10 minutes of starved rooms that shed heads at their own pace.

**Fix.** A reserved frame carries all that it is made from. A run also records and prints a crashed process's last lines, with a traceback even for a fault in native code.

**Test.** `tests/node/test_pair.py::test_a_head_is_asked_for_a_partners_frame_just_after_a_plan_has_taken_that_stream_from_it`.
