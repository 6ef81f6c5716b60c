# U13: A second erasure put the whole meeting in doubt

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** Erasing a talker again withheld everybody else's sound, if the talker's stream had begun just before the first page that the archive had of the meeting. A test met that at about 6% of the times at which it could start.

**Cause.** A stream of which the archive has no frame is taken to be unsaved, unless its start is erased. The first erasure named only places in the archive's pages, and so not that start.

**Fix.** A stream also counts as erased if its talker's earlier erasure covers the start of the first page.

**Test.** `tests/proxy/test_export.py::test_erasing_a_talker_again_leaves_the_others_what_the_first_erasure_did`, which now sets its place in a page.

**Cost.** None.
