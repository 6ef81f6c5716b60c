# F6: A passthrough can miss the 1 dB promise

State: fixed

Found by: the review of 0b20f5c, in its part on the 1 dB promise.

**How it showed.** Three of 85 misses in calm rooms were passthroughs, 1.2 to 2.5 dB short, each beside a silent or filtered frame.

**Cause.** A cut beside a loud frame rings into it. `fragile_ends` trusts the noise that the head foretells, which is too high when it takes its talker for another. In 17 calm rooms, all three such misses were in a double's opened rest.

**Fix.** While a doubt lasts, a passthrough's ends are judged against the noise floor.
The same for every rest that opens was tried in a replay of those rooms. It would mark the ends of 232 more openings, so up to 460 frames would be degraded beside the 387 that were, and no other miss was there to be saved.
That would only move frames out of the promise, so it was left out. A frame that names one node may not be faded. A filtered frame may, but an attempt to open and close a rest through one failed in a replay of 14 rooms.
It names every node, so it is held to the best of them all. The guard foretold 27 misses for such frames at the 630 ends of open rests, where the passthroughs had none.

Marking them was then tried in the whole mesh (dc5cd724), in seven pairs of real-day rooms. No room had such a miss on either side. In the four without loudspeakers, degraded frames
went from 173 to 228, leak rose by 0 to 6.7 dB and gain fell by 0.3 to 4.1 dB, which is within what chance does to a room. The frame after a marked end is one more of the bare microphone. In the three with them, rests seldom open, and degraded frames went from 115 to 116.
In 28 rooms with [the present guard](../replaced/purity.md) or an early form of it, 3 passthroughs missed in 67,208 checked frames, two of them at rest, and up to 312 ends would have been marked. So it was taken back.

**Test.** `tests/dsp/test_guard.py::test_a_loud_passthrough_has_fragile_ends_though_the_filter_takes_its_talker_for_another`. A rest that opens on its risk alone
is now marked degraded: `tests/dsp/test_choice.py::test_a_microphone_that_probably_carries_somebody_else_is_marked_and_the_persons_own_is_not`.

**Cost.** By that replay, up to three more degraded frames in a room's two minutes.

**Later,** the marking was put back, except where the loud sound is taken for another's amplified voice. The second test now passes.
With it and [other changes](../replaced/sure-streams.md#fresh-rooms), 20 board rooms leaked -22.0 dB for -26.6, and degraded 1.3% for 1.1%. That is probably this fix's cost, but it was not measured alone.
