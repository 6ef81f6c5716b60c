# O170: While every node's disk was slow, almost nothing was saved

State: fixed

Found by: the real processes of [O140](O140-a-slow-disk-stopped-enrolment.md), whose every `fsync` took 15 s.

**How it showed.** No `saved` had come after 75 s, in three runs of four. On virtual time, syncs of 6 s let one frame in five be saved, and syncs of 15 s one in fifteen. The rest were saved once the disks were quick again.

**Cause.** A frame is sent again every half second until it is synced, each time under a new LSN, so one slow sync covers thousands.
A keeper acknowledged only the newest 128 of them, and the gateway had forgotten all but its last 1,000.
Besides, a real disk synced its folder once for each new file, and the spool begins one every 33 s.

**Fix.** A keeper acknowledges every LSN that it has synced, in further `DurableAck`s if need be. The gateway remembers an LSN while its frame needs copies, up to 50,000.
On virtual time, with syncs of 15 s, `saved` now stays two to five syncs behind. New files that are synced together share one sync of their folder.
A real node still syncs its files one by one, and its spool's among them, so it is slower. In the first case the first `saved` came after 94 s, and the next batch after 229 s.
That costs only time, as [the fault model](../../docs/internals/saving.md#the-fault-model) allows.

**Test.** `tests/gateway/test_slow_keepers.py`, and `tests/trust/test_slow_disks.py::test_new_files_that_wait_behind_a_slow_sync_share_one_sync_of_their_folder`

**Cost.** Up to four more small datagrams with each report, after a slow sync, and a few megabytes in the gateway meanwhile. The messages are unchanged.
