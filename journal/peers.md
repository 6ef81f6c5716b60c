*Current.*

# The peers on the real day, and where they win

    micmesh day --first-seed 5000 --rooms 25 --real --speech DIR --noises DIR --method all --out DIR

**What the peers get that the mesh does not.** Raw 16-bit audio from each node's first microphone, perfect clocks, no loss,
the number of talkers, and each talker's best microphones from the truth. For word errors the truth mutes them outside their
talker's turns. AuxIVA's outputs are sorted and equalised by the truth, and guided source separation (GSS) is told the turns.
The scoring is the checker's own code.

| Peer | Code | Delay | Air, kbps | Cores |
|---|---|--:|--:|--:|
| `best-mic`, and `automixer` with shared gain | Ours | 0 | 1,792 | 0.0 |
| `textbook`: clusters, then a mask-driven Wiener filter | Ours | 128 ms | 13,312 | 0.2 |
| `central`: the untrained filter that ours grew out of | Ours | 128 ms | 3,584 | 0.8 |
| `auxiva` | pyroomacoustics | offline | 1,792 | 1.1 |
| `gss` | Ours, tested against the mixture model of ssspy | offline | 6,144 | 0.5 |
| `gss-wpe`: the same after dereverberation | Also nara_wpe | offline | 6,144 | 0.9 |

GSS is ours because pb_bss is not on PyPI. ssspy's model has no guidance, and NeMo, which needs PyTorch, was not tried.

## The figures
Medians of 5 rooms of each kind, one run each. The mesh is of 717d677, before its filter and tracker were trained on wide rooms.

| Gain, dB | keynote | panel | board | workshop | reception | all | Beats the mesh, of 25 |
|---|--:|--:|--:|--:|--:|--:|--:|
| **the mesh** | **5.5** | **8.3** | **4.5** | **8.1** | **10.2** | **8.1** | |
| `gss` | 5.0 | 2.7 | 2.9 | 5.4 | 6.1 | 5.0 | 4 |
| `central` | 0.9 | 2.5 | 0.3 | 1.9 | 6.9 | 1.9 | 2 |
| `gss-wpe` | -0.7 | 1.2 | 1.3 | 4.6 | 5.3 | 1.4 | 3 |
| `automixer` | 0.3 | 1.4 | 1.3 | 0.4 | 0.8 | 0.9 | 3 |
| `auxiva` | -2.7 | 0.2 | 0.8 | 0.5 | 1.6 | 0.9 | 2 |
| `textbook` | -1.2 | -0.4 | 0.5 | 1.3 | 2.5 | 0.8 | 2 |
| `best-mic` | 0.0 | -0.3 | 0.0 | -0.2 | 0.0 | 0.0 | 1 |

| Word errors, % | keynote | panel | board | workshop | reception | all | Beats the streams; the captions |
|---|--:|--:|--:|--:|--:|--:|--:|
| the mesh's streams | 29.5 | 25.9 | 30.4 | 26.8 | 23.4 | 26.8 | |
| its captions | 19.2 | **18.9** | **18.5** | **19.3** | **20.1** | **19.3** | |
| `gss-wpe` | **14.6** | 23.3 | 19.6 | 27.5 | 29.9 | 23.3 | 17; 6 |
| `gss` | 32.2 | 20.8 | 21.5 | 31.2 | 30.5 | 26.2 | 15; 3 |
| `central` | 35.5 | 23.0 | 28.9 | 35.1 | 31.3 | 31.3 | 10; 3 |
| `automixer` | 43.9 | 36.7 | 41.0 | 49.1 | 62.8 | 43.9 | 5; 0 |
| `best-mic` | 43.1 | 35.2 | 39.3 | 47.3 | 63.9 | 44.8 | 5; 0 |
| `textbook` | 62.9 | 33.3 | 43.3 | 44.2 | 54.0 | 45.6 | 6; 0 |
| `auxiva` | 50.1 | 35.2 | 37.1 | 46.7 | 59.6 | 46.7 | 4; 0 |

## Where they win
- **GSS has fewer word errors than the promised streams in most rooms**, by 9 to 11 points in boards. Only the captions, which
  use the clear signal, are ahead of it.
- **With dereverberation it beats the captions in keynotes**, and in 4 of the 5 rooms with a presenter on loudspeakers.
- **Every peer beats the mesh's gain in the one panel with a roving microphone**, where the mesh has -10.5 dB and GSS -0.6.
- GSS also gains 4 to 5 dB more in two boards, in which the mesh gains nothing, and 1.8 dB more in one keynote.

## How they were tuned
On five other rooms, one of each kind, with the training voices (`benchmarks/peer_settings.py`; means of gain and of word
errors). One word error rate varies by a few points. [The earlier tuning](replaced/peers.md), in tidy rooms, was the start.

| GSS: from 24 microphones, a window of 2048, 3 rounds, and a Wiener filter from 15 s either side | dB | % |
|---|--:|--:|
| as that | 4.4 | 39 |
| 12 microphones | 4.4 | 44 |
| a window of 512; 1024; 4096 | 4.2; 4.7; 3.4 | 41; 42; 45 |
| 1 round; 10 | 4.0; 4.4 | 44; 42 |
| `mu` 0.1, not 0.3 | 4.4 | 43 |
| a window of 1024, and 40 microphones | 4.5 | 39 |
| **a window of 1024, 6 rounds, and 8 s either side** (`gss`) | **5.0** | 41 |
| Souden's MVDR beamformer, equalised by the truth | 1.7 | 50 |
| WPE, then MVDR for each turn alone, as in CHiME: 12 microphones, a window of 1024, 10 rounds | 3.6 | 44 |
| **WPE, and a window of 1024** (`gss-wpe`) | 3.3 | **39** |

AuxIVA had 0.9 dB with a window of 4096, **1.5 with 2048**, and 0.0 with 4096 and at least 8 microphones. The textbook filter
stayed within 0.1 dB with a lower `mu` or a shorter memory. Commit ad3cb7b has the beamformer and the settings that lost.

**A wrong guess.** The first GSS gained 1 dB in a tidy room, and we blamed its class of noise for taking the echoes. Holding that
class to the noise floor won 0.1 dB. A single turn is too short to fit a filter of many microphones: a wider span won 1.5 dB.
