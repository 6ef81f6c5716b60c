*Current.*

# The words of the older journal

Journal pages up to version 0.2 stay as they were written, in words that the code no longer uses.

| Then | Now |
|---|---|
| **Filter** | |
| shape, `Shapes` | spatial covariance matrix (SCM), `SpatialCovariances` |
| power (of a class), class, stranger | source PSD, source, unknown-source model |
| bearings, `aim` | steering vectors, `set_steering` |
| `Presence`, the judge | per-talker VAD |
| lookout | VAD pre-gate (gone in 0.3) |
| doze, sleep, `stay_up` | low-power mode, skipped frame, hangover (gone in 0.3) |
| `Hearing`, `Leveller` | STFT observation, gain normaliser |
| cues, opinions, origins | features, logits, spatial features of the residual |
| trims, misfit | post-filter gains, model mismatch |
| doubt (in `band`) | diagonal loading for each microphone |
| lesson, schooling (in `filter`) | SCM update, frames adapted |
| `Perceptron`, twin | MLP, numpy reference |
| straddle, rumble, fusion | half-block frame offset, high-pass filter, DANSE |
| **Guard** | |
| blender, jury, worry | band-gain net, risk ensemble, running mean cost (gone in 0.3) |
| plain frame, `Verdict` | reference passthrough, `GuardDecision` |
| fragile end, seam, sequel | splice-sensitive edge, splice point, next frame from that microphone |
| **Tracking** | |
| survey, finding | talker tracker, tracking |
| place, fingerprint | TDOA vector, relative transfer function (RTF) template |
| discovery, attribution | GCC-PHAT detection, EM time-frequency masks |
| a hearing, sighting, debut | detection, tentative track, track birth |
| proof, chances, shadow, double | track score, association probabilities, duplicate detection, duplicate track |
| trail, seat, stirring | position history, rest position, moving |
| doubts (in a heartbeat) | ambiguous associations |
| signature, nearness | track snapshot, coherence matrix |
| **Node and radio** | |
| tape | capture ring buffer |
| `Gatherer`, `Arrivals` | jitter buffer, arrival-time estimator |
| ask, chase, repair, `…Wanted` | NACK, retransmission, `…Request` |
| air, `Air`, lull | airtime, `RepairBudget` and RTT estimator, idle channel |
| thrift, ration | congestion level, bitrate profile |
| stamina, staffing, hunger, `Starved` | overload detector, load shedding, overload level, `Overloaded` |
| understudy, stand-in, duties | standby head, acting head, assignment |
| roll, census | membership, node status report |
| timetable, turn | send schedule, send offset |
| **Time** | |
| edge, lead, blur | minimum-delay Kalman filter, clock offset, timestamp noise |
| doubt (in `roomtime`) | standard deviation |
| pace, founder, era | rate correction, first time master, time base generation |
| **Gateway and storage** | |
| choosing, `Track`, choice | playout, `StreamPlayout`, frame version |
| senses, earshot | gateway context, receive buffer and liveness |
| `Fetcher`, excerpt | backfill, backfill frame |
| announce, `Chosen`, ticket | replicate, `Replicate`, log sequence number |
| echo, `Held`, `Kept`, witness | ack, `MemoryAck`, `DurableAck`, acknowledging keeper |
| unseen choice | speculative replication |
| muster, roster | replica set, its manager |
| shelf, records | write-ahead log (WAL), WAL records |
| `Recall`, recollection | fence-and-recover request, log recovery |
| slate, `Withheld` | publish watermark in shared memory; the `late` flag has replaced it |
| offer, tip, custody | compare-and-set append, log head, archive administration |
| door | reverse proxy |
| **Lab** | |
| nursery, crew, director | fork server, process supervisor, fault injector |
| blow, strike, mishap, havoc | scheduled fault, injected fault, fault kind, active faults |
| dial, seat, dealing, `Witness` | clock model, simulated process, room placement, role observer |
| pupil, `blame`, slope, descent | trainable model, `backward`, gradient, optimiser |
| lessons, material, marking, curriculum | dataset shards, training examples, labelling, training-room sampler |
| **Packages** | |
| `mesh/` | `node/` and `protocol/` |
| `mesh/sending`, `filtering`, `coordinating`, `keeping`, `roomtime` | `node/sender`, `head`, `coordinator`, `keeper`; `protocol/timesync` |
| `dsp/wiener`, `dsp/finding` | `dsp/mwf`, `dsp/tracking` |
| `gateway/choosing`, `saving`, `leading`, `serving`, `door` | `gateway/playout`, `replication`, `failover`, `api`; `proxy` |
| `lab/real`, `virtual`, `explore` | `lab/realtime`, `simulator`, `fuzz` |
| `check`, `bench`, `offline`, `recognition` | `lab/check`, `lab/peers`, `offline`, `client/asr` |
