# FW3: Joined WAVs that state no size are noise after the join

State: open

Found by: a tester of the fixes to words, phones and files, at 810e5b2c

**How it showed.** Two of four files were two 24-bit WAVs, joined, with sizes of 0xFFFFFFFF, as when they are written to a pipe. 14 of 36 and 18 of 40 seconds came out right, with exit status 0. With true sizes all 36 did. That breaks P222.

**Cause.** It is what remains of ED5. `_joined_wavs` (`offline/files.py`) looks for the next WAV only at the stated size.

**The fix to try.** Where no WAV begins at the stated size, search the rest for `RIFF....WAVE`. Sound has those eight bytes by a chance of 1 in 2^64.

**Test.** `tests/offline/test_odd_headers.py`, as a strict expected failure.
