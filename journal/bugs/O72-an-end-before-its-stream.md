# O72: An `end` that was dated before its stream hid that stream's frames from a reading of the whole archive

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), seed 82691, played by the developer of N48's fix.

**How it showed.** After a power cut, a successor whose date was a year behind ended its predecessor's stream. The 12 saved frames were on every disk, and a reading from the archive's start did not give them.
The stories' gateway is a model; whether a real one dates an `end` so was not played.

**Cause.** A reader that meets an `end` with no frames before it tells the whole stream as a `damaged` gap. It then dropped the frames as repeats.

**Fix.** Frames that follow such a gap are given. A gateway files an `end` or a takeover no earlier than the last frame of the stream that it closes, so that there is no such gap.

**Test.** `tests/archive/test_wrong_clocks.py::test_an_end_that_is_dated_before_its_stream_hides_none_of_its_frames`, and the two after it.

A reader that meets such an `end`, as 0.3 may have filed it, looks its stream up in the summaries, and tells the `end` after the frames.
A summary has only the last 256 streams, so it goes back from one to the next.

**Cost.** For such an `end`, one more summary is read for every 256 later streams.
