# O322: A cue that came late was written out of order

State: fixed

Found by: reading the source.

**How it showed.** With scripted frames, a stream that came late, as one does that is fetched after a gateway's outage, had its cues written after later ones. WebVTT wants them in order of start.

**Cause.** A cue was written once no stream that had been received could give an earlier one, and the file was only appended to.

**Fix.** A late cue is written in its place, and those after it are written again. `--vtt` always makes a file; a pipe that a program gives to `WebVtt` is still only appended to.

**Test.** `tests/client/test_captions.py::test_the_cues_of_a_stream_that_is_fetched_late_go_before_those_that_were_written_meanwhile`

**Cost.** The cues stay in memory. A program that follows the file as it grows misses a late cue, and sees the end of the later ones again.

A first form wrote cues twice into a file that is appended to. Such a file, or a compressed one, now gets each cue once, as it comes.
