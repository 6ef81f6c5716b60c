# B9: An export had silence for lost frames, and said nothing

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** With 20 segments lost on every server, `archive export` exited with 0. So did an export through the proxy.

**Cause.** `spans.frames_of` dropped gaps. And the span was cut to the frames that were left, so a lost beginning or end lay
outside it.

**Fix.** The export reads the span that was asked for, and `spans.Missing` notes all that it does not get. Damage, or a
silent server that may have more, gives a `MISSING.txt` and exit status 1, also in `micmesh meeting export`. Deleted, expired
and unheard frames are counted. The page only downloads the ZIP file, so there it is that file which says so.

**Test.** `tests/archive/test_honest_commands.py::test_verifying_and_exporting_say_that_saved_frames_are_missing`,
`tests/archive/test_honest_commands.py::test_an_export_through_the_proxy_has_what_is_left_and_says_what_is_not`

**Cost.** `export.json` has three more keys. Scripts see a new exit status.
