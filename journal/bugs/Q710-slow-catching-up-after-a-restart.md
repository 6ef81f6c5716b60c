# Q710: A gateway that restarted while catching up was slow to finish

State: open

Found by: the slow tests, at 6aa2b89f.

**How it showed.** The gateway of eight talkers was cut off for 35 s, and killed a second after its return. Two talkers' past was still being fetched 25 s later, with 20 s and 8 s of sound to go.
Both streams had published in the last 0.3 s, no frame was `lost`, and every talker was live.

**Cause.** Not traced. The test's checks hold at 412fc17d, with its own seed and with seeds 2 and 3. Nothing was changed for this bug, so a shift of timing may only hide it.

**Test.** `tests/gateway/test_owed_sound.py::test_a_restart_while_catching_up_forgets_no_sound`. There is no expected failure, since no seed is known that fails now.
