# N224: A restart of the proxy wiped the phones' captions, and skips some phrases

State: partly fixed

Found by: a tester of the clients.

**How it showed.** In Chromium, with real processes, every line left an open page at each restart of the proxy. Two or three phrases from around the restart were never shown. That breaks P57.

**Cause.** A new proxy drew a new `edition`, which a page takes for an erasure. Its recogniser joins as a fresh client.

**Fix.** The edition is a hash of the meeting's id and of what is erased or withheld. A proxy that lacks the meeting's earlier lines changes it whenever more of that time is.

**Open:** the phrases are still skipped. A fix is left to try: the proxy could note where each talker's last line ended, and start its recogniser from there.
That needs a token from before the start, and must not make the captions wait for the archive, as in [L10](L10-a-frozen-recogniser.md).

**Test.** `tests/proxy/test_attendee.py::test_a_phone_keeps_its_lines_across_a_restart_of_the_proxy_unless_one_may_have_been_erased`. The expected failure is `test_a_phrase_that_is_spoken_while_the_proxy_restarts_is_captioned`.

**Cost.** None.
