# TR12: A correction missed the readers of a proxy that had captioned for itself

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** A line was taken out, and stayed on the screens of a proxy that had been cut off from the archive.

**Cause.** `CaptionBoard.revise` went by id.

**Fix.** [Corrections belong to the sound](../corrections.md). It withdraws any other reading from the screens.

**Cost.** None.

**Test.** `tests/proxy/test_readings.py::test_a_correction_reaches_a_screen_that_has_another_reading`

**Rerun.** The tester's script no longer showed it, on real processes.
