# KU23: Four wrong answers were seen once, and never traced

State: open

Found by: developers and testers of 0.5

**How it showed.** After an erasure, [a transcript was called lacking](../corrections.md) while one server did not answer. [The status had no trouble](../changed-checks.md) in 12 s of `saving`. A removed phone was [revoked 80 s after the close](../chance-failures-of-hosts.md). And `benchmarks.stubbed_audit` has breaches in some rooms.

**Cause.** Not traced, but for [three rooms of the stubbed audit](../breaking-the-testers-fixes.md#the-stubbed-audits-lacking-frames).

**Left to try.** Repeat each with its logs kept.

**Test.** None. Nothing is known that brings it about every time.
