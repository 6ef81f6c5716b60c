# YP3: The mix played a soft answer 10 to 24 dB too faint

State: fixed

Found by: a tester of the fix of XC8, on real processes

**How it showed.** Somebody who was 20 dB softer answered 0.2 s after a turn. Five of six such answers were played too faint.

**Cause.** XC8's fix limited the gain of every remark within a second of a talker's speech, and answers come just then.

**Fix.** The limit ends once the remark has a frame of its own that is within 27 dB of that talker's speech. The pauses of XC8 lay 33 to 37 dB below it.

**Cost.** A breath that is louder than that is raised again.

**Test.** `tests/outputs/test_mixer.py::test_a_soft_answer_just_after_a_turn_is_raised_to_speech`
