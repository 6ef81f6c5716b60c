# AL1: The alarm for segments that were damaged on every server never ended

State: fixed

Found by: a tester of [this release](../testers-0.5.1.md), by reading.

**How it showed.** On virtual time, `archive_damaged` stood for as long as the gateway ran, whatever was restored or deleted. It would have hidden any later damage.

**Cause.** The scrubber only ever added to its count.

**Fix.** It keeps each page's count, with when it last found that. The alarm lasts four days from then. It was first an hour, but the damaged copies are removed, so a loss is found only once, and one in the night was over before anybody looked. `micmesh archive verify` and an export still name the frames.

**Test.** `tests/archive/test_damage_alarm.py`.
