# CL3: `archive export` read a German meeting as English

State: fixed

Found by: a tester of the clients and connectors, at 92963b18

**How it showed.** Its transcript was a translation, and was whole.

**Cause.** Only a proxy can read a meeting's languages.

**Fix.** If a meeting has languages of its own, that command gives only its stored lines. If some sound has none, the export is not whole, and names `meeting export`.

**Cost.** That holds also if the only language that was given is English.

**Test.** `tests/proxy/test_crossing_transcripts.py`

**Rerun.** The tester's script no longer showed it, once.
