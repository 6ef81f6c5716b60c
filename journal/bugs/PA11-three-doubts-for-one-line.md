# PA11: A line that had been given away left three doubts, and a silent file

State: fixed

Found by: a tester of the pages.

**How it showed.** After the erasure of the line's first talker, the same 3 s were in three doubts. Keeping them gave the client a silent `Someone.wav` of 15 MB.

**Cause.** The search withheld those places in all streams, in the talker's, and in the room track, and each makes a doubt. The kept stream had no words left, so it went to "Someone", with its only line taken out.

**Fix.** A stream gets no doubt of its own that lies wholly within one of all streams. "Someone" gets no file with under 0.3 s of sound.

**Test.** `tests/proxy/test_erasing_on_the_page.py`, in Chromium, and `tests/proxy/test_named_streams.py`.
