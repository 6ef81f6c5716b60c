# N290: A phone that had been away kept deleted captions after a restart of the proxy

State: fixed

Found by: a tester of N224's fix, with real processes.

**How it showed.** A phone missed an `archive delete`, and the proxy restarted while the archive was away. The phone went on showing the deleted lines.

**Cause.** [N224](N224-captions-across-a-restart-of-the-proxy.md)'s edition is a hash of what is erased. A new proxy began with that of a meeting in which nothing is.

**Fix.** Until the archive has said what is deleted, the edition is random. The proxy asks as soon as it starts.

**Test.** `tests/proxy/test_attendee.py::test_after_a_restart_no_phone_keeps_its_lines_until_the_archive_has_said_what_is_deleted`.

**Cost.** A phone that is back before that answer loses its lines, as it did before N224.
