# O303: A starved venue of 1,020 nodes ended with frames unsaved

State: partly fixed

Also: KN32

Found by: a run of `venue-1020` as real processes, at e23a81a6, on 22 cores that other work shared.

**How it showed.** Nothing crashed, and no saved frame was lost or changed. But 96% of 129,369 frames were late, `saved` was up to 109 s behind, and the gain was -18 dB.
When the run ended, 1,705 live frames were not in the archive, and 33,851 had had no `saved`. Four late frames were not marked, 11 had an `emitted_at` that did not fit their arrival, and one missed the 1 dB promise.

**Cause.** Lateness made more work, and the lab's processes waited for each other's writes to shared logs. [overload.md](../overload.md) traces both.
The wrong marks, where later runs had them, were on frames that left their gateway in time and then took 110 to 240 ms to reach the client, several streams at once. A gateway sets `late` as it writes, and cannot know of a stall after that.

**Fix.** A starved room waits longer and does less. In the lab each process has its own logs, and nodes give way to gateways, proxy and client. A run waits no longer at its end.
Three runs on 32 cores then saved every frame, with 4 to 7% late and no wrong mark.

**No `saved` from late keepers.** A keeper that was silent for 0.7 s might have been wiped, so its copies were made again, on others that were as late.
The gateway now tells a reboot by the keeper's datagrams, and so can give a late one the room's slack of up to 4 s.
These are rooms of ten nodes on virtual time, three seeds a row, in which each node waits so long on average whenever it is due:

| Wait, s | Keepers given up: before, after | Frames with no `saved`, of 1,212 | The worst room's `saved` at 99%, s |
|--:|---|---|---|
| 0.25 | 21, 3 | 0, 0 | 2.9, 2.0 |
| 0.5 | 111, 10 | 0, 0 | 4.8, 9.4 |
| 1 | 203, 61 | 80, 0 | 14.9, 18.5 |

So the copying has mostly gone, but `saved` is no sooner: both keepers must still have reported in the last 0.25 s.

**A run gave up what it owed.** It stopped 10 s after its sound. It now [goes on while anything comes](O221-a-run-that-ends-just-after-a-long-outage.md).
Two rooms of 30 nodes (seed 556001, 60 s, real processes) shared one core with eight busy programs, on a machine that other work had filled. Each row is one run. Over 99% of frames were late, none was unmarked, and both runs said that they lacked processor time.

| Commit | Frames | Saved | Broken |
|---|--:|--:|---|
| a3792274 | 5,192 | 27% | 2,990 not archived, 787 with no `saved` |
| 2864fe1a | 5,240 | 100% | 3,650 `saved_late`. One remark was missing, which was not traced |

A venue of 12 nodes on one core, with 14 busy programs, exported all 15 turns of a roll call at a3792274 already, and raised `processors_short`. It ran once.

**A starved tracker skips slots,** about 11 in 19 when a refresh takes 0.9 s. Those are fetched from one microphone after 100 s. A lone gap of under 1 s was dropped, though a vote fits in it. Now 0.3 s is enough.

**Open:** frames and `saved` are late. No fix is possible while the shortage lasts, since a process with no processor sends nothing.
With 160 nodes on one shared core the meeting opened only after the sound had ended, so nothing was recorded. `micmesh run` warned and exited with 0, and `micmesh check` failed.

Also, a proxy or client that stalls for over 100 ms can still get a frame that is late and unmarked. One of five runs of `venue-1800` had eight. Nothing is lost, and a client can compare `captured_at` with its own clock.
The last fix that was tried asked the kernel for short time slices for the relay, gateway, proxy and client, which needs no root. Three rooms on three cores then delivered within 40, 24 and 89 ms at 99%, against 29 and 20 without. It was not kept.
[Long slices for the nodes](../venues-without-root.md) were kept instead. Twelve runs of half venues, six of them with those, had no breach of order and saved every frame.
Marking frames in the Python client was not tried: the recorder would then pass the check whatever happened. [a-room-in-one-core.md](../a-room-in-one-core.md) has the venues' figures.

**Test.** `tests/node/test_starvation.py`, `tests/gateway/test_late_keepers.py` and `tests/lab/test_starved_runs.py`. `tests/gateway/test_unheard_speech.py` has the skipped slots. The expected failure is `test_a_stall_makes_no_frame_late`. The unmarked frames have no test.

**Cost.** A starved room finds talkers later, and replaces a dead coordinator up to 6 s later. Three messages have new fields.

**Other troubles of starved rooms.** Erasures and resumes that stalled after a takeover are [SV1](SV1-an-erasure-waited-for-a-shortage-to-end.md), and the phones that lost 4.4 s are [SV2](SV2-a-starved-bridge-dropped-its-queue.md).
[One room on a single core](../breaking-the-ladder.md) ended with 76 frames that had no `saved`. That was not traced.

**Sound from before a close's answer.** [A tester](../breaking-the-mirror.md) found up to 0.3 s kept from after their client had sent a close, and before its answer. That breaks no promise.
Nothing is heard after the answer, and nothing stays from after the order, which is given when a proxy reads the request. By reading, a stop waits for nothing before it is dated, and `tests/proxy/test_pauses.py` holds it to that date however long it waits afterwards.
So those 0.3 s were probably the request's way through a starved client and socket, which no proxy can know. The manual now says so. It was not played again.
