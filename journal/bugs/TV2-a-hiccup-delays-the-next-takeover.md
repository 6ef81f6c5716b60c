# TV2: A hiccup of the leader delays the next takeover

State: fixed

Also: TV3

Found by: a tester of takeovers, on real processes

**How it showed.** After four stalls of 18 to 90 ms the leader froze. The twin waited 0.33 s, and each stream's first 4 or 5 frames were late (5 runs of 5).
In a starved room the twin did not take over at all, and the slow way did: about 60 frames were late, up to 2.3 s (TV3, 9 runs of 10). So it went in 4 of a venue's 17 starved rooms.

**Cause.** `Pulse.patience_s` is four times the leader's last stall, and a starved room triples that, to as much as 1.125 s. But `Succession.is_current` ends after 0.5 s, so a longer patience turns the twin off.

**Fix.** [Only the twin's own stalls lengthen its wait](../who-leads.md), and never beyond 375 ms. A twin that keeps dozing through a silence no longer begins the whole wait anew each time.
It looks for 30 ms more after each sleep, and stops doing so at 0.45 s.

**Cost.** A twin that stalls itself still waits for up to 375 ms. If it sleeps through the rest of its half second, the slow way takes over.

**Test.** `tests/gateway/test_who_leads.py::test_hiccups_of_the_leader_do_not_make_the_next_takeover_late`, and the three after it.
