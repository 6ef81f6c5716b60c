*Current.*

# A working day

Does anything leak, wrap or drift in eight hours? **Not in the one room that has been run that long, and it is a very
small one.** On virtual time all stations share a process with an archive that has to grow, so the system's figure for
memory says nothing. Every five minutes the lab therefore adds up all that each station can reach, and its disk, in `footprints.jsonl`.

## Eight hours on virtual time
`scenarios/working-day.toml` at 9acebcf, with LibriSpeech: three nodes, and one talker who speaks half of the time. The
radio loses 2%, clocks wander, and no station is restarted. On an AMD EPYC the run took 64 minutes, and its check 16.

| Mean MB in each hour | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Memory of the three nodes | 23.5 | 23.5 | 23.5 | 23.5 | 23.5 | 23.3 | 23.1 | 23.2 |
| Memory of the gateway | 3.9 | 3.9 | 3.9 | 3.9 | 3.9 | 3.8 | 3.7 | 3.8 |
| Disks of the three nodes | 3.2 | 3.3 | 3.3 | 3.3 | 3.3 | 3.2 | 3.0 | 3.1 |

The talker kept one stream, of 449,934 frames. All were saved, none was lost, and 0.03% were late. One frame in 185,440
broke the 1 dB promise, in the fifth hour, and nothing else was broken.

Gain was -0.55 dB in the first ten minutes and -0.45 in the last. **That shows little about the filter.** A lone talker
leaves nothing to separate, and 98% of the frames were one microphone's.

## What was too slow
Four nodes with two talkers, which does exercise the filter, was the first choice. I expected 0.2 s for each virtual second,
and it took 0.34. With half as much talk and a cheaper filter (d7fa29b) it took 0.23, and was stopped after 4.5 virtual
hours, unchecked. Over those no station's hourly mean moved by more than 0.1 MB, of memory or of disk, and there
were only three plans.

Adding noise, so that a lone talker has something to gain, did not help either. At `snr_db = 10` three nodes seldom find the talker
at all: there was a stream for 9 minutes of the first five or so hours.

[versions.md](versions.md#long-runs) has two shorter runs of larger rooms from earlier code: sixty nodes for an hour as
real processes, and six for two hours. Neither has been repeated.
