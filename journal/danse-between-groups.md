*Current.*

# DANSE between groups

**In short.** `--danse` gives each head its own group's signals, and one fused signal from each other group. It runs on the mesh, and its
fusions converge. With a network trained for it, it is **1.4 ± 0.3 dB behind** the default in 30 rooms of a real day. It takes more air and more time,
and a tenth less CPU. It would have become the default within 1 dB, so it stays a setting.

## The problem
That is the form in which DANSE is usually told, and the one that the brief asks for. The default has every head use all 24 senders. DANSE exists to save
bandwidth, but on one shared channel every member must send to its head anyway, and overhearing is free. The difference had only been estimated in replays.

## The design
A group is DANSE's node, and its members are the microphones. So `dsp/danse.py` serves as it does [within a node](danse.md), with longer taps, and
the Wiener filter only gets other channels. [docs/internals/filter.md](../docs/internals/filter.md#how-it-differs-from-danse) has the steps.

- **The fused signal is a slowly changing linear filter's, not the head's output.** That output is a frame late, and no spatial covariance can model it.
- **The reference fuses**, since each group has just one, and it already filters as head or standby head.
- **It is 6 ms late.** Members hear the talker after the reference does, so the taps must look ahead.
- **It has a turn of its own** after all the members', and it waits 18 ms more for a lost block. A test showed that one dead member then made every head
  wait in every slot, so a member that has fallen silent is not waited for.

## Choosing the fusion
Replays of one minute with the real tracker, the default's weights and no loss (seeds 8300 to 8314, training voices, each room's three main talkers). Each fusion
adapts to the true voice. Figures are changes in dB from the bold row. Commit f6a1d9d has the scripts of this section and the next, in `benchmarks/once/`.

| From each other group | Rooms | Unguarded | Guarded |
|---|--:|--:|--:|
| All its signals, as by default | 15 | +0.58 ± 0.15 | +1.8 ± 0.4 |
| Its reference, with no fusion | 15 | +0.04 ± 0.04 | +0.2 ± 0.1 |
| **DANSE, with 96 taps on either side** | 15 | 0 | 0 |
| With 32 | 8 | -0.04 | -0.25 |
| With 192 | 8 | +0.01 | -0.17 |

**The fusion is worth nothing over a plain reference.** It does what it should: in a test it has less of the other talkers, and in these replays the taps' distance
from the solution falls from 0.39 of their size to 0.13 in 8 updates, and to 0.07 in 12. But a selfish mixture drops what other heads could cancel with,
as [danse.md](danse.md) found in theory.

**The filter loses only 0.6 dB, and the guard triples that.** A thinner margin over the best microphone means more passthroughs.

## Training
`lab/training/filter/danse.toml` goes on from the default's weights for 1,500 steps, in 120 wide rooms, on 24 cores for 20 minutes. An episode is one head,
and only its own stream is scored. The result is averaged with the weights that it began from.

| Change from the default's weights, in the replays | Rooms | Unguarded | Guarded |
|---|--:|--:|--:|
| After 650 steps | 8 | -1.0 ± 0.5 | -0.7 ± 0.6 |
| Their mean with the first | 8 | -0.5 ± 0.4 | -0.1 ± 0.5 |
| **After 1,500 steps, and the mean** | 15 | -0.2 ± 0.1 | +0.5 ± 0.3 |

So the training taught the guard, and not the filter. Calibrating only the default's risk head, on 59 wide rooms of the mesh with `--danse`, did not help in 20 others:
at caution 1 it left 3.65 dB and 282 misses, where there had been 3.96 and 265. Fewer steps or a lower rate were no better. So `danse.npz` has not been calibrated.

## The whole mesh
`micmesh day --first-seed 8400 --rooms 30 --real --no-words`, with and without `--danse`, on virtual time, with training voices. It was 0a2cafe with the weights added,
and the guard has changed since. Each room ran once in each way. Figures are means, and errors are the standard errors of paired differences.

| | The default | `--danse`, untrained | **`--danse`** |
|---|--:|--:|--:|
| `gain_db` | 8.7 | 6.8 (-1.9 ± 0.4) | **7.3 (-1.4 ± 0.3)** |
| Keynotes, six of each kind | 7.9 | 7.0 | 7.5 |
| Panels | 5.5 | 3.2 | 4.4 |
| Boards | 9.2 | 7.5 | 7.7 |
| Workshops | 10.1 | 8.6 | 8.9 |
| Receptions | 10.8 | 7.7 | 7.9 |
| Rooms ahead of the default | | 4 | 6 |
| Frames from one microphone | 45% | 55% | 50% |
| Misses of 1 dB in 102,000 frames; the filter's own | 279; 26 | 648; 20 | 365; 21 |
| Leak, dB | -31 | -28 | -27 |
| Delay, median and 99%, ms | 136, 191 | 150, 206 | 149, 209 |
| Air, mean and peak, kbps | 2,510, 3,018 | 2,790, 3,405 | 2,768, 3,425 |
| CPU of a run, s | 313 | 269 | 278 |

The median room is 1.0 dB behind, and a reception 2.9: with six voices at once, ten channels are too few. The training's 0.5 ± 0.4 dB cannot be told from chance,
though it also cut the frames from one microphone by 5 points. No run broke any other promise. Word errors were not measured.

As real processes, 70 s of `lively` (seed 8399, one run each, on 8 cores) gained 11.2 dB against the default's 12.6. The median delay was 194 ms against 163, and the room took
4.1 cores against 4.5. It missed 1 dB in 14 frames against 2; all 14 were mistakes of identity.

Untrained and on virtual time, `crashes.toml` gained 7.4 dB, saved every frame and missed 1 dB once, but its air peaked at 4,683 kbps. In the seconds after a head's death
it gained only 2.1 dB: a head that stands in has never heard that group's own signals.

## Wrong guesses
- **That the gap was the filter's, and that training would close it.** There was only 0.6 dB there, and a small batch lost a little more.
- **That the risk head was timid only because it had not met these channels.** Calibration did not make it bolder.
- **That rooms could be built in a pool of long-lived processes.** Each grew to 6 GB, one was killed, and the pool waited for ever. Now each room has a process, and a death is an error.

## What is left
- A group that gets other members starts its fusion again from the reference.
- When congestion leaves only the references sending, each fused signal repeats its reference's, and wastes that air.
- The explorer and the audit have not been run with `--danse`.
