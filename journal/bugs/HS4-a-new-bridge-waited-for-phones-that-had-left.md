# HS4: After a restart of the bridge, the room was 105 s late if half of its phones had left

State: fixed

Found by: a tester of the fix of [GP1](GP1-a-backlog-from-another-room.md), which caused it

**How it showed.** Two of four phones left at 8 s, and the bridge was killed at 25 s. Nothing was published until 130 s.

**Cause.** A new bridge takes every stored seat to have been lost in the same outage. Backlogs waited 105 s if half of those were away, and live sound queued behind them.

**Fix.** Sound waits at most 10 s for absent devices, however many they are (`bridge/vetting.py`).

**Cost.** Live sound still waits for those 10 s. GP1 is open again for phones that come back further apart than that.

**Test.** `test_a_new_bridge_does_not_wait_long_for_phones_that_had_left` and `test_half_of_the_phones_are_not_awaited_for_long`.

**Rerun.** In one run on a real host, sound from the moment of the kill was 17 s late, and from 45 s on 0.2 s. The restart lost no speech.
