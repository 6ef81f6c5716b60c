# N224: A restart of the proxy wiped the phones' captions, and skips some phrases

State: fixed

Found by: a tester of the clients.

**How it showed.** In Chromium, with real processes, every line left an open page at each restart of the proxy. Two or three phrases from around the restart were never shown. That breaks P57.

**Cause.** A new proxy drew a new `edition`, which a page takes for an erasure. Its recogniser joins as a fresh client.

**Fix.** The edition is a hash of the meeting's id and of what is erased or withheld. A proxy that lacks the meeting's earlier lines changes it whenever more of that time is.

The proxy notes in `captions.json` where each talker's last line ended. A recogniser that follows another, after a restart or a crash, begins 40 s back and leaves out what those lines had.
Its token reaches back a minute. The gateway has that much in memory. If it has restarted too, and gives no frame for 5 s, captions go on from the present, as in [L10](L10-a-frozen-recogniser.md).

**Test.** `tests/proxy/test_attendee.py::test_a_phone_keeps_its_lines_across_a_restart_of_the_proxy_unless_one_may_have_been_erased`, `test_a_phrase_that_is_spoken_while_the_proxy_restarts_is_captioned` and the two after it.
`tests/proxy/test_recogniser_faults.py::test_a_recogniser_that_goes_on_from_another_does_not_wait_for_the_archive`.

**Cost.** One small synced write for each finished line, which nothing waits for. Captions lag while they catch up. A line may come twice if that file is stale, as from a backup.
A proxy with another folder begins at the present. An erasure of the first minute after a restart makes every page drop its older lines.
A client that resumes with `since=` gets an unnamed stream from seq 0 only if that began under 12 s before it joined, where it was a minute.
