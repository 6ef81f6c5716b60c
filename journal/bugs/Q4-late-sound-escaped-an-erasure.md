# Q4: Sound that was saved late escaped an erasure in a blind span

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, a gateway that could not reach the archive missed a mute. What it saved later stayed for
good, with no alarm. And a deletion answered 200 while the gateway still served the meeting's unsaved streams.

**Cause.** In a blind span a tombstone names the streams that are known, and only sound that the archive has makes a doubt. Only
deletions went on watching for more, and withheld nothing meanwhile.

**Fix.** Every such erasure is watched, and the gateway is told to withhold its span. The answer is 503 while the gateway has
sound that the archive lacks, or does not answer.

**Test.** `tests/proxy/test_old_folders.py::test_sound_from_a_missed_mute_that_reaches_the_archive_late_is_withheld_for_a_person`,
`tests/proxy/test_old_folders.py::test_a_deletion_is_not_called_done_while_the_gateway_has_sound_that_no_tombstone_names`

**Cost.** One look at the archive for each watched span every 10 s, until a week after the meeting's close; not measured. In a
blind span an erasure answers 503 while the gateway is away.
