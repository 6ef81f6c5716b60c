# HS5: A meeting that follows a close within one outage of the phones can lack its first 13 s

State: open

Found by: a tester of the fixes to phones

**How it showed.** Three phones were out of reach from 15 to 40 s. A meeting closed at 29 s, and the next opened at 33 s. Speech from 35 to 45 s was in no stream by 130 s, in 2 runs of 2 on a real host. It may be very late and not lost: some frames came after 93 s.
With a mute in place of the close, all came within 10 s.

**Cause.** Not traced. No phone stays away, so the wait for absent phones is an unlikely cause. A lead is that the end of a meeting resets the coordinator (`_forget_talkers` in `node/roles.py`) while backlogs are still to come.

**Reruns.** It showed in 1 run of 3 without the fix of [HS4](HS4-a-new-bridge-waited-for-phones-that-had-left.md), and in 0 of 4 with it, which is too few to call it fixed. When that speech came, its start was 31 to 47 s late.
Second 54 was also missing in 2 of those 3 runs and in 3 of those 4, but not in the one control.

**Test.** None yet. There was no time to reproduce it on virtual time, which a strict expected failure needs, or to try a fix.
