# FW1: `separate` speeds up good files to match those with a wrong rate

State: open

Found by: a tester of the fixes to words, phones and files, at 810e5b2c

**How it showed.** Two of four files were recorded at 44.1 kHz, and said 48. The two good ones were sped up by 8.8%, and blamed. The outputs lasted 36.8 s for a meeting of 40, with exit status 0 (2 of 2; right with true headers). That breaks P223.
Each good file's line also said that 3.2 s "beside a pause" was not used, though all of it was (P224).

**Cause.** In a tie, `wrong_rates` (`offline/rates.py`) believes the quicker side. That came with the fix of ED9. `Folder._put_right` leaves `Track.length` as it was.

**The fix to try.** Do not guess in a tie: refuse, and name both sides. Or let the pitch of the voices decide. Scale the length with the sound.

**Test.** `tests/offline/test_odd_headers.py`, as a strict expected failure.
