# PA1: A talker of whom a stream was kept had a row that said "erased", with no buttons

State: fixed

Found by: a tester of the pages.

**How it showed.** One of two streams was erased, and the other kept. Its lines played and it was exported, but it could not be heard, named, merged or erased from its row.

**Cause.** A talker counted as erased by the last fact that named their plan id, even if that named only one stream.

**Fix.** An erasure from which a person has kept a stream does not set the talker's `erased_at`. The page, merging and "Spoken by" all go by that.

**Test.** `tests/proxy/test_what_an_erasure_names.py`, and `tests/proxy/test_erasing_on_the_page.py`, in Chromium.
