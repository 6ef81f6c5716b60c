# X11: A resumed client gets the link of a successor that has no frames, and never its `end`

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-850002-at-dfdfa36), with seed 850002.

**How it showed.** In [the check of seed 850002](../promise-checks.md), two clients that came and went each got two such links, and were closed with 1000 without those streams' `end`. They missed no frame.
0b20f5c did this too; it is the part of [A4](C2-A4-streams-that-a-client-never-named.md) that was not mended. It happens with `since=` as well.

**Cause.** A link waits for the earlier stream's last frames. A client that leaves meanwhile has other streams' later frames, so it seems to have left after the link and the `end`. When it resumes,
`Cursor.tell_the_rest` sends the link from the summary. But it ends only streams in which the client has a place, and a stream with no frames has none.

**Fix.** Summaries and the gateway's memory list the successors that ended with no frames, and whoever is told such a link is told that `end`.
So is a client that had the link before it left. The Python client drops a repeat of it.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_is_sent_the_link_of_a_successor_with_no_frames_late_gets_its_end`.

**Cost.** Format: a summary has one more field, which older versions ignore. Such an `end` from before the upgrade is in no summary. With `since=` it is repeated along with its link.
