# O91: A meeting's sound outlived its retention after three restores and wrong dates

State: open

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 85219 the proxy's folder is restored twice during a meeting, and a year after its close from a backup that lacks it. Every machine's date is wrong meanwhile. When all faults were over and every doubt
had been settled, 96 of its frames were still on a disk, though the meeting should have expired.

Seed 78139 ends alike. There a meeting that the folder lacked was given no length, since another had come to have the same opening time, and it expired with none of its sound.

**Cause.** Seed 85219 has not been traced, nor has it been shown that the story's own reckoning of the expiry is right.

**Fix.** None has been tried, so a fix is left to try. `python -m tests.life 85219` tells the story step by step.

**Test.** The expected failure is `tests/life/test_life.py::test_a_meeting_expires_though_three_restores_and_wrong_dates_come_between`.

**Cost.** None.
