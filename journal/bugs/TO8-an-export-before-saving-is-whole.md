# TO8: `archive export` is called whole while its sound is yet to be saved

State: fixed

Found by: a tester of the operator's tools

**How it showed.** With real processes, the gateway was killed in mid-meeting, and 8 s more were spoken. `micmesh archive export` of that span gave 107 frames, said `whole`, and exited with 0.
With the gateway back, the same span had 246 (P157, P164). It showed in two runs of two, and not when the gateway lived.

**Cause.** `_export`, in `commands/archive.py`, learns that a meeting is open or still saving only from the proxy's `--meeting`.

**Fix.** If `--stop` lies beyond the newest frame, the command asks the room's ledger whether a meeting in that time is open, or has yet to be saved. `archive delete` asks the same (TO2).

**Cost.** In an open meeting, an export that ends in a silence exits with 1.

**Test.** `tests/archive/test_unsaved_exports.py::test_a_span_that_is_still_being_saved_is_not_whole`
