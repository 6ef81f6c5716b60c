# TR9: The feed's old edition came back after a restart

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** A locked phone kept words that were taken out, since the restarted proxy gave the edition from before.

**Cause.** A correction changed the edition only in memory.

**Fix.** The edition is a digest of the erasures, the corrected lines and the meeting's notes of corrections.

**Cost.** A phone that comes back after any correction keeps only the last 200 lines.

**Test.** `tests/proxy/test_readings.py::test_a_restart_does_not_bring_back_the_edition_from_before_a_correction`

**Rerun.** The tester's script no longer showed it, on real processes.
