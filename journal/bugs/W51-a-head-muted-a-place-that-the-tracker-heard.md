# W51: A head muted a place that the tracker heard

State: fixed

Found by: not recorded; it showed while A7's misses were traced.

**How it showed.** A presenter began again after another had spoken through their track, and 22 frames were muted while the tracker heard that very track.

**Cause.** The filter had learned the other voice, and took the presenter for noise. The guard asked only the filter.

**Fix.** A stream that has rested for 1.3 s opens while the tracker hears its place and the filter hears no other talker. Heads know that from the paths that they are sent already.
The half second that the tracker takes is still muted. Opening for any loud sound that no talker claims saved that too, but made three or four streams in 75 nobody's.

**Test.** `tests/dsp/test_guard.py::test_a_stream_opens_if_the_tracker_hears_its_place_long_after_the_filter_did`, and the last of `tests/dsp/test_separator.py`.

**Cost.** None in a replay of 15 rooms. [The paired rooms](../fixes.md#the-second-batch) have the figures.
