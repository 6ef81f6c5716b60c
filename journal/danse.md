*Current.*

# DANSE: nodes with several microphones

**In short.** Three microphones a node beat one on the same air, in 9 rooms of 12 and by 0.2 to 0.6 dB on average. That
comes from heads using all of their own. Fusing the members' microphones converges where theory says that it must, but
in our rooms it is worth between nothing and 0.1 dB. It is on, and is kept to where it cannot cost a fallback.

**The problem.** With one microphone a node, DANSE's fusion is a gain in each bin that any receiver can undo, so there
is nothing to iterate. With several, each member must choose one mixture of them to send, with no more air or delay.

## Where the theory applies
`python -m tests.dsp.danse_network` runs the product's own `danse_step` on exact statistics: 5 nodes of 3 microphones,
8 sources, hiss 15 dB down, 500 random problems. Each figure is the worst node's error over that of the centralized
Wiener filter, in dB, as a median. A step is one node's update if sequential, and otherwise everyone's.

| nodes want | updates | start | 5 steps | 20 | 100 | 500 | end within 0.1 dB | still moving |
|---|---|---|---|---|---|---|---|---|
| one talker | sequential | 9.69 | 2.88 | 0.78 | 0.02 | 0.00 | 100% | 0% |
| one talker | simultaneous | 9.69 | 6.97 | 7.56 | 7.84 | 7.77 | 0% | 57% |
| one talker | relaxed, 0.5 | 9.69 | 1.75 | 0.40 | 0.00 | 0.00 | 87% | 2% |
| one talker | **relaxed, 0.2** | 9.69 | 3.68 | 1.21 | 0.11 | 0.00 | 100% | 0% |
| a talker each | sequential | 10.37 | 11.51 | 11.75 | 11.78 | 11.75 | 0% | 86% |
| a talker each | simultaneous | 10.37 | 11.58 | 11.62 | 11.63 | 11.63 | 0% | 89% |
| a talker each | relaxed, 0.5 | 10.37 | 11.73 | 11.74 | 11.75 | 11.80 | 0% | 62% |
| a talker each | relaxed, 0.2 | 10.37 | 11.07 | 11.77 | 11.75 | 11.72 | 0% | 47% |

Sequential updates converge, but need a token. Simultaneous ones fall into cycles, and relaxing them by 0.2 cures that
with no coordination. With hiss 17 dB lower still, the best schedule was 1.5 dB short after 500 steps.

**When nodes want different talkers, none of this holds.** No schedule comes near the centralized filter, many problems
never settle, and the worst node ends 1.4 dB *worse* than if all had sent their first microphone. A selfish mixture
drops just what the others needed for cancelling. That is a room's usual case, and one more reason why the signals that
every head borrows stay plain.

## What a member does
Its target is its group's frames, and "the others" are the references and its own group, all of which it overhears.
Every 24 windows it takes a relaxed step, smoothed over 17 bins, and turns the weights into 49 taps a microphone. The
reference stays plain, and so does the second node, which is the fallback and the likely successor when a head dies.
With one microphone none of this code runs.

## Choosing the fusion, offline
True groups, the real filter and codec, no radio; three microphones 4 cm apart; 90 s of LibriSpeech, seed 11. Runs are
paired, so 0.05 dB shows. Figures are changes in gain from sending first microphones, in dB. Second and third nodes
fuse here, to make any effect larger.

With a fixed filter fitted to the true voice over the whole recording (lively, one filter for all talkers):

| the mean of the three | local Wiener, each bin | local, smoothed and levelled | DANSE, each bin | DANSE, smoothed |
|---|---|---|---|---|
| +0.06 | -0.12 | +0.10 | +0.11 | **+0.18** |

So even knowing the truth there is little to be had: a head already cancels rivals with 15 microphones that are metres
apart. By comparison, a head's own two extra microphones gave +0.4 / +0.7 / +0.5 in meeting / lively / babble.

Learning as it goes, from each head's output:

| | meeting | lively | babble |
|---|---|---|---|
| DANSE, relaxed by 0.2 | | -0.11 | +0.27 |
| not relaxed | | -0.24 | +0.43 |
| ignoring the others' signals | | -0.20 | +0.12 |
| the true voice as target | | -0.09 | +0.31 |
| diagonal loading of 0.03, not 0.001 | -0.24 | -0.05 | +0.28 |
| and learning only while the talker has under half of the reference's power | -0.04 | -0.08 | +0.21 |
| and with no delay (on groups of the nearest nodes) | -0.10 | +0.03 | +0.09 |
| **and only third nodes fusing** | **+0.09** | **0.00** | **+0.04** |

Fusion helps in a crowd and harms a talker who speaks alone, so a member stays plain until it has heard a crowd.

## The whole mesh
Virtual time, `--caution 0`, 90 s, four fresh rooms of each kind (seeds 21 to 24), while frames still took 128 ms. "One
microphone" is the same sound with the other two unplugged.

| `gain_db` | meeting | lively | babble | mean | rooms that beat one microphone | kbps | cores |
|---|---|---|---|---|---|---|---|
| one microphone | 11.5 | 12.2 | 13.7 | 12.46 | | 2,457 | 1.46 |
| three, no fusion | 11.5 | 13.0 | 14.1 | 12.86 | 11 of 12 | 2,477 | 1.58 |
| **three, third nodes fuse** | 10.8 | 13.1 | 14.1 | 12.65 | 9 of 12 | 2,478 | 1.72 |
| three, second nodes fuse too | 11.9 | 12.9 | 14.4 | 13.06 | 10 of 12 | 2,473 | 1.85 |

Any change reshuffles a run's losses and plans, which moves a room by 1 dB, and a meeting by up to 3. Against no fusion,
the last two rows are -0.2 ± 0.4 and +0.2 ± 0.2 dB (standard errors): neither can be told from nothing. So the choice
between them went to the one that keeps a plain fallback in every group. In meetings, twelve rooms are too few to show
that three microphones beat one; the paired runs above do.

**A wrong guess: that a constant delay is harmless.** The first version (commit 77a47a5) used a causal filter that
lagged by 32 samples, so heads took a node's fused and plain signals for two channels. Offline that cost 0.04 dB. In the
mesh it lost in all 8 meeting and lively rooms, by 0.6 dB on average. The likely cause is that nodes change places
within a group, and each change made a head learn that channel afresh. Now the filter has no delay and passes the talker
as the first microphone does, so the channel stays the same. The price is that a block's last few samples go without
their taps on the future.
