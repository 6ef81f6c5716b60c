# N291: The audit and `micmesh check` differ on whose a nearly silent stream is

State: fixed

Found by: a tester of what [A7](A7-the-1-db-promise-is-missed.md) says of muted misses, with a made-up record. It is a fault of the checks, and not of the system.

**How it showed.** A successor whose talker rests is silent for 152 frames, but for a few plain frames of its own microphone in the neighbour's turn. The misses of the 1 dB promise:

| Plain frames | 0 | 1 | 3 | 10 | 60 |
|---|--:|--:|--:|--:|--:|
| `micmesh check` | 0 | 0 | 0 | 0 | 95 |
| The audit | 0 | 135 | 133 | 129 | 94 |

**Cause.** A stream is nobody's if no talker explains a third of its energy. Both divide the squared product of stream and image by their two energies.
`talker_of` in `audit/placing.py` sums the image only over frames that have sound. `explained_share` in `lab/check/sound.py`, and `_share` in `chains.py`, sum it over silent frames too. The words allow either.

**Fix.** In both judges a stream answers, under the 1 dB promise, for its talker by each formula, and a frame counts by its worst margin. So neither excuses a frame that it counted before.
The audit also takes a frame to be in a turn if its middle is, as `micmesh check` does; it had left out the frames at a turn's edges. Every other figure, and `snr_violations_by_all_sound`, goes by the old owner, so such a stream is still a ghost there.

| Misses, before → after | `micmesh check` | The audit |
|---|--:|--:|
| The record above, with 1 plain frame | 0 → 136 | 135 → 136 |
| With 3 | 0 → 133 | 133 → 134 |
| With 10 | 0 → 130 | 129 → 130 |
| With 60 | 95 → 95 | 94 → 95 |
| A stream with ten frames of its talker | 0 → 85 | 84 → 85 |
| The same, with all of a second talker, faintly | 173 → 248 | 84 → 248 |
| Three rooms of 10 nodes (seeds 9000 to 9002), of 4,377 frames | 3 → 3 | not run |

With 3 they differ on one plain frame, which the audit puts 1.2 dB below its microphone. They measure independently, so they can still differ on a frame near the limit.

**Test.** `tests/audit/test_two_judges.py`.

**Cost.** The README's misses were counted before this. In a room with a mostly silent ghost, the same run can now have hundreds more.
