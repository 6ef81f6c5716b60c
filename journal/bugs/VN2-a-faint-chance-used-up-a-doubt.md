# VN2: A faint chance of speech used up the time in which a doubt passes the gate

State: fixed

Found by: its test, which failed at a3792274 on one machine.

**How it showed.** A waiting stream's `active` fell to 0 after 1.7 s of a turn at its place, and not after 2 s.

**Cause.** Every frame with a chance of speech over 10% counted towards the 2 s in which a voice becomes known. Four such frames came before the turn.

**Fix.** Only frames of speech count.

**Test.** The rule that mended it went with [the learned choice](../one-learned-choice.md). `tests/node/test_guessing_head.py::test_a_waiting_stream_is_its_microphone_while_its_person_speaks_and_only_just_passes_the_gate` now covers it.

**Cost.** None is known.
