# Q710: A gateway that restarted while catching up was slow to finish

State: fixed

Found by: the slow tests, at 6aa2b89f.

**How it showed.** The gateway of eight talkers was cut off for 35 s, and killed a second after its return. Two talkers' past was still being fetched 25 s later, with 20 s and 8 s of sound to go.
Both streams had published in the last 0.3 s, no frame was `lost`, and every talker was live.

**Cause.** Nothing was stuck. The 280 s of sound come with the spare air, 1.1 to 1.6 Mbps, and four seeds took 20 to 22 s of the test's 25.
The fetches also swing the congestion level between 0 and 1. Each fall cut them to 400 kbps for 0.8 s, since the rise in live traffic was taken to be unknown.

**Fix.** A level that was left under 4 s ago is expected to cost what it did then. The same seeds take 22, 19, 20 and 17 s, where they took 22, 21, 22 and 20.
That was too little: after other changes the test's own seed took 27 s. The past was fetched one stream at a time, and the announcements that moved its lease took a few hundred kbps.
While three or more long streams of the past are all that waits, the gateway now announces only every 0.12 s, so they go together. Three seeds take 22, 18 and 18 s. The margin is still small.

**Test.** `tests/gateway/test_owed_sound.py::test_a_restart_while_catching_up_forgets_no_sound`, and
`tests/gateway/test_repair_budget.py::test_repairs_keep_their_rate_when_the_level_only_swings_back`.
