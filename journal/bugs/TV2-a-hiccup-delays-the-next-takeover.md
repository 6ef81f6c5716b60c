# TV2: A hiccup of the leader delays the next takeover

State: open

Also: TV3

Found by: a tester of takeovers, on real processes

**How it showed.** After four stalls of 18 to 90 ms the leader froze. The twin waited 0.33 s, and each stream's first 4 or 5 frames were late (5 runs of 5).
In a starved room the twin did not take over at all, and the slow way did: about 60 frames were late, up to 2.3 s (TV3, 9 runs of 10). So it went in 4 of a venue's 17 starved rooms.

**Cause.** `Pulse.patience_s` is four times the leader's last stall, and a starved room triples that, to as much as 1.125 s. But `Succession.is_current` ends after 0.5 s, so a longer patience turns the twin off.

**Left to try.** That of [TV4](TV4-a-late-leader-keeps-the-room.md). And every wait must end before `_CURRENT_S` does: with a cap of 0.42 s, none of four takeovers went the slow way.

**Test.** Two expected failures: `tests/gateway/test_open_bugs_of_twins.py::test_hiccups_of_the_leader_do_not_make_the_next_takeover_late` and `tests/gateway/test_open_bugs_of_twins.py::test_in_a_starved_room_it_is_still_the_twin_that_takes_over`.
