# Q700: A stream began before the survey of sound cards had decided

State: fixed

Found by: a test of late cards, after the survey's windows had moved by one slot.

**How it showed.** In a room whose cards were up to 77 ms late, the first stream's 2.3 s were dated 60 ms wrong. It then ended, and its talker got another.

**Cause.** The tracker and the survey race. Only proof of lateness held a stream back, and that took three seconds of sound.

**Fix.** A room's first stream also waits while the survey's last second of sound does not show neighbours in step. A silent second ends the wait.

**Test.** `tests/lab/test_sound.py::test_late_cards_are_still_allowed_for_after_a_power_cut`.

**Cost.** Prompt cards that stand far apart can delay the first stream after a boot by up to 2 s. How often was not measured.
