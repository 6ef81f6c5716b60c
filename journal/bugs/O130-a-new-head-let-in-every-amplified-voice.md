# O130: A new head let in every amplified voice

State: fixed

Found by: [the real day after the third batch](../fixes.md#the-third-batch), in which panel 6116 gained -5.7 dB.

**How it showed.** That room has a roving microphone. Two of its seven talkers had no stream, since under a third of their streams' sound was their own. In one of those streams, 69% of the energy was a rest that a new head had opened.

**Cause.** [A7](A7-the-1-db-promise-is-missed.md)'s fix made a head that has not heard its talker open a rest at 1.2% risk, and not 4.8%. Behind loudspeakers, silence has such a risk whoever speaks.
A head that takes over in a rest stays new until its talker's next turn, which may be a minute away. A7's other change, the risk added in doubt, is not to blame: in replays of four such rooms, it changed at most 5 frames of speech in each.

**Fix.** A new head takes the least risk until its rest has opened for 1 s with no turn, and then 4.8%.

**Test.** The rule that mended it went with [the learned choice](../one-learned-choice.md). `tests/dsp/test_choice.py::test_it_is_spent_before_other_sound_outweighs_its_own` now bounds what a stream lets in.
`tests/node/test_under_loudspeakers.py::test_a_head_that_has_not_heard_the_questioner_keeps_the_amplified_answer_out_too` asks it of the shipped nets.

**Cost.** A turn that the filter misses after such a second is muted at up to 4.8% risk. [The figures](../fixes.md#the-fourth-batch) have what that cost in replays.
