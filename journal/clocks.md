*Current.*

# Clocks and sound cards, checked again

The runs behind [the fixes](bugs/README.md) to clocks and cards, all on virtual time. No real card was used.

## Rooms of late cards break the promise of order
`benchmarks/late_cards.py late --first-seed 6300`, with the development voices and `capture_delay_ms = 80`, one run each. "After" is d9bfbe0 with the fixes that landed as 6ae0b99, so it has other changes too.

| Room | Gain at d13e6eb, dB | Misses of 1 dB | `order_jump`, `order_degraded`, `order_late` | Gain after | Misses | Order |
|---|--:|--:|--:|--:|--:|--:|
| 6300 keynote | 7.7 | 1 | 4, 1, 0 | 10.0 | 2 | 1, 0, 0 |
| 6301 panel | 5.5 | 1 | 0, 0, 0 | 5.9 | 2 | 0, 0, 0 |
| 6302 board | 7.2 | 0 | 0, 0, 0 | 5.2 | 2 | 0, 0, 0 |
| 6303 workshop | 9.0 | 4 | 6, 0, 0 | 9.2 | 2 | 0, 0, 0 |
| 6304 reception | 9.4 | 0 | 0, 0, 11 | 9.3 | 0 | 6, 1, 6 |
| 6305 keynote | 9.0 | 19 | 2, 2, 0 | 7.5 | 16 | 2, 0, 0 |
| 6306 panel | -9.1 | 81 | 27, 1, 5 | -11.9 | 159 | 20, 1, 2 |
| 6307 board | 9.8 | 1 | 0, 0, 0 | 10.1 | 0 | 0, 0, 0 |
| 6308 workshop | 8.7 | 1 | 0, 0, 0 | 6.8 | 3 | 1, 0, 4 |
| 6309 reception | not finished | | | 9.5 | 0 | 0, 0, 0 |

Over the 9 pairs the gain changes by -0.6 dB, with a standard error of 0.5: too few to show a small cost.
Every breach of order is the system's, and is [G10](bugs/G10-missed-card-delays.md): each node is left with a fixed error of date, of up to about 30 ms. In panel 6306 the survey missed the cards, and errors reach 60 ms.

- Each `order_jump` is a change of reference, and equals the difference of the two nodes' errors to within 0.6 ms.
- Each `order_degraded` is its node's own sound (13 dB or better), 5 to 19 ms from its neighbours' time. The checker looks only 4 ms either way, so it calls a jump a mismatch.
- Each `order_late` was in time by its own `captured_at`, and up to 30 ms late by the true one.
- The checker does not hold `captured_at` to 10 ms, which most of these rooms miss. In two, a stream's first 2 s went out before the survey, 16 to 24 ms out.

## Other checks
| Check | Commit | Result |
|---|---|---|
| 100 rooms of timekeepers, 45 s of random faults each ([G3](bugs/G3-A13-clocks-kept-their-errors.md)) | 6ae0b99 | None ends apart (1.0 ms at worst). Nodes are over 2 ms apart for 202 s in all; 268 at d13e6eb. Near variants gave 140 to 255, so the gain is unsure. |
| `explore --lasting --seed 711623` | 1c9f929 | No broken promise |
| A gateway away for 35 s, with four talkers; live captions and the transcript | e0e4a09 | No words under someone who was silent. Each sentence once, but for the first few words of one ([U53](bugs/U53-words-twice-where-two-spoke-in-an-outage.md)). |
| Both forms of the captions' cutter on the same streams of five rooms ([H5](bugs/H5-E5-a-knock-stopped-captions.md)) | 6ae0b99 | Of 184 phrases, all are the same at -16 dB, 149 as recorded, and 115 at +18 dB. Under 1% more sound is captioned. Word errors were not compared. |
