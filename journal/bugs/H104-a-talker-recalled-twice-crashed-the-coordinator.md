# H104: A talker who was recalled twice crashed the coordinator

State: fixed

Found by: [the aimed rooms of seed 950001, at cc0e9a8e](../promise-checks.md#the-same-aimed-rooms-at-cc0e9a8e).

**How it showed.** All nodes rebooted, half at a time, while the gateway was away. The coordinator crashed 6 s after the gateway's return, and another led 1.3 s later. Nothing was lost. The traceback ends:

```
node/coordinator/coordinator.py", line 156, in step
node/coordinator/handover.py", line 110, in broadcast
dsp/identity/snapshot.py", line 24, in encode
OverflowError: Python integer -9 out of bounds for uint16
```

**Cause.** A new coordinator recalls talkers from its own memory, and again from the gateway. One with no track still counts as new the second time, so `Talkers.recall` adds `snapshot.voiceprint - own` even if that is negative.
`own` is the likeliest hypothesis's, which may have joined them with another person, but the difference is added in every hypothesis. In one that has not, their seconds fall below 0, and it may later become the likeliest.
No other line subtracts voiceprints.

**Fix.** A negative difference is not added. Random stories of this kind then crashed in none of 3,081, against 6 of 1,274.

**Test.** `tests/dsp/test_talkers.py::test_recalling_a_talker_again_takes_no_seconds_from_their_voice`.
