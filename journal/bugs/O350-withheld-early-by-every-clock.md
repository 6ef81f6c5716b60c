# O350: Sound that every clock dated too early is withheld before the room's retention is over

State: open

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** Seed 112396. Every machine booted with last year's date, so the room's clock went on from its last reading, 26 s behind. The dates were then put right.
The room kept sound for a minute, and the archive withheld 24 frames 26 s early. Nothing was destroyed early, since that takes counted time. Seeds 89672 and 150477 were the same.

**Cause.** The retention withholds by the later of a frame's own date and the servers' date when they stored it. Both were too early.

**Fix.** None was tried. An age is only a lower bound, so the disks are the same as if the dates had been right, and everything had been off for 26 s.
Then the sound must be withheld. Serving it until its age is over would serve expired sound after every outage. A longer `archive retain` serves it again.

**Test.** The expected failure is `tests/life/test_found.py::test_sound_that_every_clock_dated_too_early_is_served_for_the_rooms_whole_retention`.

**No fix is possible.** In one room, every clock is 400 s behind while sound is stored. All is switched off, and comes on 300 s later with right dates. In another, the clocks are right and all is off for 700 s.
With a retention of 600 s, the first must serve the sound and the second must not, and every disk and clock is the same in both. A holder that stays on sees its date step,
but cannot tell a date that is put right from the end of a pause in which its steady clock stood still.
