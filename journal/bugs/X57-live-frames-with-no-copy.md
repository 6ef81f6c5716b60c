# X57: A gateway that dies takes along the live frames that have no copy yet

State: open

**How it showed.** In [seed 860001](../promise-checks.md#seed-860001-at-57b24ba), 17 live frames never reached the archive (P24). Other streams have all their moments.
Eleven left in the last 0.22 s before their gateway was killed. Six left 1.2 to 1.3 s before it was wiped, in a jam, as the archive went away, and four of those also break P25.
Later frames of those streams got their `saved` after 78 to 94 s, as the room closed (P29), and with no word of the hole (P28).

**Cause.** [B13](B13-A3-live-frames-in-a-jam.md)'s fix stores a frame early, after 0.35 s and only if the archive is there. Until then a frame that no keeper has heard has one copy.

**Fix.** None has been built. A frame that nobody can copy must be either withheld, which breaks P10, or sent without a copy. A journal that is synced before a frame leaves would save
the six whose gateway kept its disk, at the cost of that delay. The wait for `saved` is left to shorten.

**Test.** `tests/gateway/test_saving.py::test_a_gateway_that_loses_its_disk_in_a_jam_takes_no_more_along_while_the_archive_is_away`, an expected failure.

**Cost.** None.
