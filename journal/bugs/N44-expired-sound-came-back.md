# N44: Expired sound came back from the keepers once the retention was set longer

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** A room was switched off while its keepers held a meeting's end. `archive retain --yes` destroyed the meeting, and the usual retention was set again. When the room came on, all 530 frames
were saved anew.

**Cause.** Since [Q40](Q40-a-gateway-takes-new-frames-for-expired.md), gateways and nodes erase only what is too old by the gateway's own date. That was judged by the present retention.

**Fix.** The rules note the date at which the expired sound was due. A gateway whose own date has reached that has all of it erased, whatever the retention is now.

**Test.** `tests/archive/test_wrong_clocks.py::test_keepers_are_told_what_has_expired_though_the_retention_has_grown_since`.

**Cost.** The rules have the field `expired_at`.
