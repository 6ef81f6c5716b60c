# KU19: `benchmarks.proxy_delay` gives no result for many rooms

State: open

Also: WD18

Found by: its developer

**How it showed.** With 300 rooms it gave nothing, three times. With 100 and `--venue`, one run in three gave nothing. Those runs had opened their meetings. Their logs were not kept ([figures-0.5.md](../figures-0.5.md)).

**Cause.** Not traced. It may be a hang of the benchmark, or of the proxy.

**Left to try.** Run it again, keep the logs, and dump the proxy's tasks.

**Test.** None. Nothing is known that brings it about every time.
