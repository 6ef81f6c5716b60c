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

**Open:** a proxy or client that stalls for over 100 ms can still get a frame that is late and unmarked. One of five runs of `venue-1800` had eight. Nothing is lost, and a client can compare `captured_at` with its own clock.
The last fix that was tried asked the kernel for short time slices for the relay, gateway, proxy and client, which needs no root. Three rooms on three cores then delivered within 40, 24 and 89 ms at 99%, against 29 and 20 without. It was not kept.
[Long slices for the nodes](../venues-without-root.md) were kept instead. Twelve runs of half venues, six of them with those, had no breach of order and saved every frame.
Marking frames in the Python client was not tried: the recorder would then pass the check whatever happened. [a-room-in-one-core.md](../a-room-in-one-core.md) has the venues' figures.

**Test.** `tests/node/test_starvation.py`, `tests/gateway/test_late_keepers.py` and `tests/lab/test_starved_runs.py`. What is open has none: no run of three starved rooms has shown it.

**Cost.** A starved room finds talkers later, and replaces a dead coordinator up to 6 s later. Three messages have new fields.
