# KU18: A late joiner got a stream's frames after its `end`

State: open

Found by: the check of the promises (seeds 863100 and 660007)

**How it showed.** A client joined just after a successor's only 15 frames, and got its link and its `end`. It resumed with `from=` alone, and got those frames 70 s later. In another seed 335 frames came so. Nothing was lost.

**Cause.** Not traced in the source. It is of [LJ1](LJ1-a-late-joiner-got-an-earlier-stream.md)'s kind: the server guesses what a client has had.

**Left to try.** That of LJ1.

**Test.** None. Nothing is known that brings it about every time.
