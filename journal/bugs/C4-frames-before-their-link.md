# C4: A successor's frames came before its link

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** `Client.frames` gave a talker a new id, and repeated sound.

**Cause.** The archive files a link by its publication, and frames by their capture. A cursor that was reading history met the frames first.

**Fix.** A stream's first frame looks for its link among those that the gateway knows by then. The stitcher no longer needs the link to drop a repeat.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_link_that_is_published_while_history_is_read_comes_before_its_streams_frames`

**Cost.** None.
