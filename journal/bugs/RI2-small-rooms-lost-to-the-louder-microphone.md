# RI2: With few microphones, `separate` did worse than opening the louder one

State: fixed

Found by: a tester of real recordings, at f19b7a90

**How it showed.** On a real conversation, 29% word errors against 18%, even with RI1 mended. In simulated rooms, two people got from one file to nine.

**Cause.** The tracker goes by delays, and two microphones have one. It misses short answers, and takes a delay that jumps for another place.

**Fix.** [Who spoke when is decided anew](../small-rooms.md), from levels and voices. A file that still sounds like two people is named.

**Cost.** Where the filter missed a word, the file has a bare microphone, with its noise.

**Test.** `tests/offline/test_small_rooms.py`
