# AX3: A download went on after its link was revoked and its meeting deleted

State: fixed

Found by: a tester of access

**How it showed.** A guest got 12 of 14.7 MB after both were confirmed at the other proxy. A revoked operator also got the title, words and names by
closing the closed meeting.

**Cause.** The download asked only whether the token was known to be revoked. A stop may be given on old knowledge, and was answered with the whole
meeting.

**Fix.** Each piece waits for [clearance](../clearance.md), and every other answer is checked again when it is ready. A reader with none is shown only
what a mute needs, also in refusals.

**Test.** `tests/proxy/test_cut_off_readers.py`.

**Cost.** A download ends if its proxy is out of touch for 30 s. A deletion is confirmed without the 3 s that a revocation waits, so a download may go
on for that long at a proxy that has just been cut off.
