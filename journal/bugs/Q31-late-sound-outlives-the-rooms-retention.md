# Q31: Sound that keepers hand over late outlives the room's retention

State: partly fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 70384 of [the stories](../life.md). The gateway could not reach the archive, and the power was then off for a year. The room was to be kept for half a day. The 720
frames that keepers then handed over were stored, and kept.

**Cause.** The fix of [Q15](Q15-retention-of-sound-dated-behind.md) counts the retention of such sound from when it was stored. The archive cannot tell it from new sound that was dated a year behind.

**Fix.** None is possible. Take two rooms that keep sound for a day, and have had no gateway for a year. In one, a keeper that was off hands over sound of a year ago.
In the other, the proxy and a gateway that cannot reach the archive boot with last year's date, and record. They die, and the keeper hands that over. Every disk and every clock is then the same in both.
The first demands that the sound go now, and the second that it be kept and read. So it is kept for one retention, since lost sound is worse.
That rules out destroying it. It could be withheld, but new sound from a gateway whose date is behind would then be unreadable too, which is Q15.
It now raises the alarm `erasure_held`, `retain` exits with 1 and names it, and `micmesh archive delete` takes it.

**Test.** `tests/archive/test_wrong_clocks.py::test_sound_that_came_late_raises_an_alarm_and_goes_only_by_a_deletion`.
The expected failure is `tests/archive/test_wrong_clocks.py::test_sound_that_keepers_hand_over_a_year_late_expires_by_its_own_date`, which has the same archive as the passing test before it.

**Cost.** The alarm also stays for one retention if the sound is new, and its date was wrong.

**Since then.** Those two rooms are alike only if the gateway's clock was never compared with the servers'. While a room has a retention, its gateways now note within 15 s that the recording clock is not behind.
Sound of such a term is withheld, and taken by `retain --yes`, by its own date however late it is stored (`Verdicts.dated_at`; `tests/life/test_late_expiries.py`).
For a term that never reached the archive while it recorded, the argument above stands, and so does the expected failure.
