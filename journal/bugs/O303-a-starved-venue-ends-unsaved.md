# O303: A starved venue of 1,020 nodes ended with frames unsaved

State: partly fixed

Found by: a run of `venue-1020` as real processes, at e23a81a6, on 22 cores that other work shared.

**How it showed.** Nothing crashed, and no saved frame was lost or changed. But 96% of 129,369 frames were late, `saved` was up to 109 s behind, and the gain was -18 dB.
When the run ended, 1,705 live frames were not in the archive, and 33,851 had had no `saved`. Four late frames were not marked, 11 had an `emitted_at` that did not fit their arrival, and one missed the 1 dB promise.

**Cause.** Lateness made more work, and the lab's processes waited for each other's writes to shared logs. [overload.md](../overload.md) traces both.
The wrong marks, where later runs had them, were on frames that left their gateway in time and then took 110 to 240 ms to reach the client, several streams at once. A gateway sets `late` as it writes, and cannot know of a stall after that.

**Fix.** A starved room waits longer and does less. In the lab each process has its own logs, and gateways, proxy and client get a processor first where the user may ask for that. A run waits no longer at its end.
Three runs on 32 cores then saved every frame, with 4 to 7% late and no wrong mark.

**Open:** [cheaper rooms](../a-room-in-one-core.md) have since brought `venue-1020` to 7 to 9 dB, with every talker found. `venue-1800` saves every frame, but gains -4 dB with 27% late.
A proxy or client that stalls for over 100 ms can still get an unmarked frame.

**Test.** `tests/node/test_starvation.py` and `tests/lab/test_starved_runs.py`. What is open has none, since it takes over a thousand processes. `micmesh run scenarios/venue-1020.toml` and `micmesh check` show it.

**Cost.** A starved room finds talkers later, and replaces a dead coordinator up to 6 s later. Three messages have new fields.
