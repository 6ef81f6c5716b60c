# NS5: A host that is stopped just after a close leaves a gap in that meeting

State: fixed

Found by: a tester of the record, on a real host

**How it showed.** A meeting was closed, and `micmesh host` got SIGTERM within a second. After the next start the export was not `whole`, and named a gap of the meeting's last 2 to 6 s, in 2 of 2 runs.
The streams had all the speech, and the room track lacked at most its last half second. In two such runs of 0.4.1, one export named a gap of 8 s and the other was withheld.

**Cause.** The host kills all its parts at once, so a stop is a crash. The last seconds of listening are then [unsettled](../../docs/internals/record.md), and only in the nodes' memory.

**Fix.** At SIGTERM or Ctrl-C the host first waits while its last meeting is muted or closed, and not yet saved (`commands/host_stop.py`). Its parts have process groups of their own, so that Ctrl-C does not reach them.
At first one late answer of the gateway ended that wait, as [stalls](../stalls.md) showed. It now asks again (`tests/test_host_stop.py`).
So did one answer of the proxy that took over 5 s, or a proxy that was restarting. If that was the first answer, the host even ended as if all were saved. It now asks again then too.

**Cost.** Such a stop takes as long as the saving, and at most 30 s. A second signal ends the wait. If the meeting is not saved by then, the host says so and exits with 1.
With a proxy that hangs, a stop takes 25 s.
A stop in an open meeting is still a crash, and the export names that gap.

**Test.** `tests/field/test_stopping_a_host.py`, which sends Ctrl-C to the host's whole group.
