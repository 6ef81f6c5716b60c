# W51: A head muted a place that the tracker heard

State: fixed

Found by: not recorded; it showed while A7's misses were traced.

**How it showed.** A presenter began again after another had spoken through their track, and 22 frames were muted while the tracker heard that very track.

**Cause.** The filter had learned the other voice, and took the presenter for noise. The guard asked only the filter.

**Fix.** A stream that has rested for 1.3 s opens while the tracker hears its place and the filter hears no other talker. Heads know that from the paths that they are sent already.
The half second that the tracker takes is still muted. Opening for any loud sound that no talker claims saved that too, but made three or four streams in 75 nobody's.

**Test.** The last of `tests/dsp/test_separator.py`. The guard's own rule went with [the learned choice](../one-learned-choice.md), whose net is told whether the tracker hears the place.

**Cost.** None in a replay of 15 rooms. [The paired rooms](../fixes.md#the-second-batch) have the figures.
