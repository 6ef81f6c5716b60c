# L10: A frozen recogniser was not noticed, and captions waited for a dead archive

State: fixed

Found by: the review of 0b20f5c, as a lead from its part on outputs.

**How it showed.** Captions stopped, and `recogniser_failed` stayed false.

**Cause.** The proxy only waited for the recogniser to exit. After a long break, the recogniser asked for history that only the archive had.

**Fix.** With `--supervised` it prints an empty line each second, unless a recognition has taken 15 s. After 15 s with none, or 300 s before the first, it is killed, reported and started again. After a break of over 30 s it goes on from the present.

**Test.** `tests/proxy/test_recogniser_faults.py`

**Cost.** Words from a break of over 30 s get no live captions; transcripts have them. A plug-in that needs over 30 s for a phrase is restarted.
