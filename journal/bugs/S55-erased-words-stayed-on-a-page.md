# S55: Erased words stayed on an open transcript, and in an export that was being made

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** In Chromium, a talker's name and words stayed on the page for good after a colleague had erased them, or deleted the meeting. An export that was being made
kept their voice on the proxy's disk until it was finished.

**Cause.** The page stopped asking once the transcript was whole, and kept its lines when it was refused. An export was checked only when it had been made.

**Fix.** The page asks again every 4 s, and drops whatever the server does not give. An export is checked twice a second, and is ended and removed.

**Test.** `tests/proxy/test_staff_pages.py::test_what_a_colleague_erases_leaves_a_transcript_that_is_open`,
`tests/proxy/test_export.py::test_an_erased_voice_leaves_the_proxys_disk_though_its_export_is_far_from_made`.

**Cost.** Two requests every 4 s for each open transcript, which is blank while the proxy or the archive is away.
