# FW2: A phone that was carried out is used again when another phone stops

State: fixed

Found by: a tester of the fixes to words, phones and files, at 810e5b2c

**How it showed.** One of three phones was carried out, and was left out within 2 s. Then another stopped, as when it is locked. 3 s later the absent one was `in_step`, and the streams had all the remaining 16 s of the conversation outside (2 of 2). With no phone stopping, they had none of that.
Of four phones, the second to leave was never left out.

**Cause.** `Bridge._find_the_absent` lets under half of the sounding devices be absent, and holds its earlier verdicts to that too.

**Fix.** The count of devices decides only whether one may be found absent. Only common sound brings it back. The tester's script was not run again.

**Test.** `tests/bridge/test_absent_phones.py`.
