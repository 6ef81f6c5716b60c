# Q5: A restart forgot what was missed of a close

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In the seeded stories, a gateway missed a close, the next meeting opened, and the proxy restarted before it had
reached the archive. The sound from between the meetings stayed.

**Cause.** Opening a meeting ends the last one's pause, but saved only the new one's file.

**Fix.** The last meeting's file is saved first.

**Test.**
`tests/proxy/test_old_folders.py::test_what_was_missed_of_a_close_is_erased_though_the_proxy_restarts_in_the_next_meeting`

**Cost.** One more write before the nodes are told to listen.
