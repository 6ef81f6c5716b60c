*Current.*

# What the checker missed, and how the new figures are read

**The problem.** `micmesh check` said that all promises were kept in three runs where they plainly were not: the gateway
died for good, frames heard live never reached the archive, and unmarked frames came 2 s late. It judged only the frames
that it had, and it excused any delay near a gateway's fault.

**The change.** Three breaches: `order_unfinished`, `saved_live_not_archived` and `order_unmarked`. With the mesh of 0.2,
on virtual time, `scenarios/faults/gateway-gone.toml` now gives 3 of the first and `power-cuts.toml` 1 of the second. The
third needs real processes to occur (`storm.toml` on virtual time peaks at 247 ms), so it is proved only on a made-up
run. The older rule, that an unmarked frame past its deadline arrives within 100 ms of `emitted_at`, stays for the range
from 250 to 350 ms. The fuzzer and the audit use the checker's names for breaches.

Several definitions can be read in more than one way. Where a reading was in doubt the stricter keeps the name, and the
other is reported beside it.

**`fallback_loss_db`.** A separate measurement had found 2.4 dB on `fallbacks.toml`. On the 261 degraded frames of one run:

| The best living microphone of each second is chosen by | and the loss is taken | dB |
|---|---|---:|
| all of the talker's frames in it | frame by frame | 1.81 |
| its degraded frames | frame by frame | 1.81 |
| its degraded frames | over those frames, pooling the nodes that were used | 2.33 |
| **its degraded frames** | **over those frames, node by node** | **2.51** |

The first was built first. It probably reads low because a frame in a pause, where nodes differ little, counts as much as a vowel.

**`mixed_streams`.** We expected this to count mistakes of identity. Read as written, it counts leak too: a made-up stream
with everything else turned down by 10 or 20 dB is "mixed", because the other talker is most of what is left between its
own talker's turns. So `loudly_mixed_streams` counts only sound within 15 dB of the stream's usual level. We then guessed
that the loud count would be far lower for the mesh. It is not: 2.4 streams a room against 2.6 on the tidy day. The mesh
of 0.2 is either silent or wide open, so what it leaks, it leaks loudly.

**`first_word_s`** counts only audio that came on time, as `gain_db` does. `first_word_however_late_s` credits backfill.

**The best microphone** was sought among the first microphones of the three nodes that are best over all turns. One knock
in a talker's unscored first 5 s can change that order, and a node's second microphone may be its better one. It is now
sought among every microphone of up to eight nodes, which can only lower a gain.

**Is a ghost really a ghost?** The real day reads so badly that we suspected the checker, which tries only the three
talkers whose dry voice a stream most resembles. In two real rooms (seeds 1001 and 1002) we measured all 34 streams against
every talker. The best talker was among those tried for every stream, and 99% of the times that the checker found
agreed with the mesh's to 0.1 ms. In those streams the loudest 1% of frames held 7 to 65% of
the energy.
