# H13: Two names shared one file of an export

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** Two people whose names differ only in Devanagari vowel signs were added together in one file.

**Cause.** Streams were grouped by the file's name, which drops those signs.

**Fix.** They are grouped by the talker's name, and files whose names would clash, also in case alone, are numbered.

**Test.** `tests/archive/test_export_files.py::test_two_names_never_share_a_file`

**Cost.** None.
