# O262: One held frame made a live listener wait for the archive while an erasure waited

State: fixed

Found by: a lead in [the attacks](../attacks.md): plain PCM once gave nothing for 55 s after a standby's takeover with the archive away.

**How it showed.** In a scripted room, a talker was erased while the gateway held a frame back, and the archive was away. Plain PCM and live clients then got nothing until the search ended.
That fits the lead, whose records are gone, so it is not known to be the same.

**Cause.** A frame keeps its `emitted_at` while it waits to be published. By that time it counted as history, which waits for the search.

**Fix.** The gateway's own frames are judged by when they were published. One that was held is late, and so gets an `unsure` gap if the search cannot end.

**Test.** `tests/gateway/test_late_frames.py::test_a_frame_that_was_held_while_a_talker_was_erased_does_not_make_a_listener_wait_for_the_archive`.

**Cost.** None.
