# O280: `run.json` did not say that a kill took seconds to land

State: fixed

Found by: the independent check of the promises, with seed 880003.

**How it showed.** Five false alarms of `stale_node_leads` (P22). `run.json` had 22 nodes dead from 38.0 to 41.45 s. One of them still adopted a plan at 42.3 s, and the first to lead again did so at 44.9 s.
The check took the others for nodes that had been up for 3 s, with the plans of their former lives. No kill had the `landing_s` of [X3](X3-a-kill-is-dated-before-it-lands.md).

**Cause.** The lab reported a strike before it had set `landing_s`. It also waited for each victim to exit before it signalled the next, which took seconds on a busy machine, and `until` was only the time that had been planned.

**Fix.** All victims are signalled at once. The strike is reported when it has landed, and its `until` is no earlier than that. `landing_s` is only the time until the signal, since the judges excuse it; a first form had the time until the exit. No checker changed. The run of 880003 was not played again.

**Test.** `tests/lab/test_slow_kills.py`.

**Cost.** None.
