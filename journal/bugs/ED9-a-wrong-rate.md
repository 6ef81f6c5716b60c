# ED9: Files with a wrong rate gave the meeting twice

State: fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** Two of four files of 48 kHz said 44.1. They were put after the others.

**Cause.** A timeline that matched nothing was taken to be from after a break.

**Fix.** It is first tried at the ratios of the common rates, and put right with a line that says so.

**Cost.** Ten searches of 30 s for each timeline that matches nothing. Sound cannot tell which side is wrong: the one with more microphones is believed, or else the quicker.

**Test.** `tests/offline/test_odd_recorders.py`

**Rerun.** The tester's script no longer showed it.

It was later amended: see [FW1](FW1-good-files-are-sped-up.md).
A rate that changes partway was missed until [RI3](RI3-a-rate-that-changes-partway.md).
