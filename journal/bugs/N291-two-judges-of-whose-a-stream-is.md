# N291: The audit and `micmesh check` differ on whose a nearly silent stream is

State: open

Found by: a tester of what [A7](A7-the-1-db-promise-is-missed.md) says of muted misses, with a made-up record. It is a fault of the checks, and not of the system.

**How it showed.** A successor whose talker rests is silent for 152 frames, but for a few plain frames of its own microphone in the neighbour's turn. The misses of the 1 dB promise:

| Plain frames | 0 | 1 | 3 | 10 | 60 |
|---|--:|--:|--:|--:|--:|
| `micmesh check` | 0 | 0 | 0 | 0 | 95 |
| The audit | 0 | 135 | 133 | 129 | 94 |

**Cause.** A stream is nobody's if no talker explains a third of its energy. Both divide the squared product of stream and image by their two energies.
`talker_of` in `audit/placing.py` sums the image only over frames that have sound. `explained_share` in `lab/check/sound.py`, and `_share` in `chains.py`, sum it over silent frames too. The words allow either.

**Fix.** None yet, so a count of misses must name its judge. An attempt failed: with the formula of `micmesh check`, the audit passes 3 of the 13 faulty chains of `tests/audit/test_planted_successors.py`.
A fix is left to try: give `micmesh check` the audit's formula, and measure its figures again.

**Test.** `tests/audit/test_two_judges.py::test_both_judges_count_the_same_misses_of_a_successor_that_is_all_but_silent` (an expected failure with one leaked frame; with none they agree).

**Cost.** None.
