# H104: A talker who was recalled twice crashed the coordinator

State: open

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
No other line subtracts voiceprints. With the `Room` of `tests/dsp/test_talkers.py`, this raises the same error at 098d0fb4:

```python
room = Room()
snapshots = [Snapshot(it, it, 0, Voiceprint.of(np.eye(DIMENSIONS)[ANN], s)) for it, s in ((901, 2), (903, 5), (904, 2))]
for snapshot in snapshots:
    room.talkers.recall(snapshot)
room.talk({4: ANN}, 8)
room.talk({1: BOB}, 2)
room.talkers.recall(snapshots[0])
room.talk({1: BOB}, 2)
for talker in room.talkers.known:
    room.talkers.snapshot(talker).encode()
```

**Fix.** None yet. Adding the difference only if its seconds are positive was tried. Random stories of this kind then crashed in none of 3,081, against 6 of 1,274, and that file's quick tests passed.

**Test.** None yet.
