# SP7: The coordinator crashed as it told of a hearing

State: fixed

Found by: its developer, with `python -m benchmarks.remarks`, in one room of 20 (seed 554013).

**How it showed.** A `KeyError` in `PlaceFinder.refresh`, with no fault.

**Cause.** It looked a hearing up by its rank after the tracker had run. A track that is joined to another takes that one's rank.

**Fix.** The ranks are noted before.

**Test.** `tests/dsp/test_merged_hearings.py`. That room then ran to its end.

**Cost.** None.
