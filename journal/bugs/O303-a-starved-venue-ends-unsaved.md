# O303: A starved venue of 1,020 nodes ended with frames unsaved

State: open

Found by: a run of `venue-1020` as real processes, at e23a81a6, on 22 cores that other work shared.

**How it showed.** Nothing crashed, and no saved frame was lost or changed. But 96% of 129,369 frames were late, `saved` was up to 109 s behind, and the gain was -18 dB.
When the run ended, 1,705 live frames were not in the archive, and 33,851 had had no `saved`. Four late frames were not marked, 11 had an `emitted_at` that did not fit their arrival, and one missed the 1 dB promise.

**Cause.** Not traced. The venue needs about 39 cores ([cpu.md](../cpu.md)), and the lab stops a run 10 s after its sound, however far behind saving is.

**Fix.** None has been tried. A fix is left to try: let a run wait while saving gains.

**Test.** None, since it takes over a thousand processes. `micmesh run scenarios/venue-1020.toml` and `micmesh check` show it.

**Cost.** None so far.
