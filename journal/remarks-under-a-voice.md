*Current.*

# A remark is linked only if its microphone has mostly its own voice

**The problem.** [A remark](one-reconciler.md#a-remark-goes-to-its-person) is one bare microphone, and was linked to whoever's track it was detected at.
If somebody else spoke at the same time, that microphone could have mostly the other voice. A day of 40 rooms had 31 wrong links ([RL1](bugs/RL1-a-remark-carries-a-louder-voice.md)), 16 of them in rooms with loudspeakers.

**The roofline.** With the true powers at each microphone, no such link would be wrong, and exactly those remarks would stay nameless. Each of them is then one more listed talker.
So the gain is bounded by how well the share can be told from the sketches, and it always costs talkers.

## How it was measured

Rooms ran once each on virtual time at 62e13582, with development voices, and every detection was recorded with its window of sketches. The links were then made again from that record, so the options are exactly paired.
Eight rooms had 100 s of dense talk: six of 24 nodes and six talkers (seeds 671101 to 671106; two with a presenter, one with a roving microphone, two boards and one of round tables), and two of six nodes and eight talkers (671107, 671108). Two more were of a real day (671041, 671051).

True remarks are few, so the eight rooms were also cut into *pieces*: one to three successive detections of a talker who has a stream, with a remark's margins. A piece is wrong if another talker has more power at its microphone.
The scripts were not kept. The options were compared on the first two rooms, and **the threshold was chosen with all but the last room in view.**

## Telling the share

These are of 491 pieces, of which 76 were wrong. The area is under the curve of wrong against right pieces.

| The share is taken from | Area |
|---|--:|
| How many talkers were detected in each window, which needs no new field | 0.80 |
| The same, with those counting less whose near nodes lack that microphone | 0.84 |
| Each detection's share of its beam, by band and slot, weighted by that node's levels | 0.84 |
| The same, with its strength at that node | no better |
| A fit of every node's power to the detections' scores, in the remark's own windows | 0.88 |
| That fit, in every window within the remark. One with only others counts as theirs. **Chosen.** | 0.93 |

Fits by Itakura-Saito or logarithmic error were no better than least squares. Five updates are too few.
**A wrong guess** was that a remark's margins of 0.8 s let the other voice in. To cut them moved the true share of seven remarks by -16 to +9 points, since the margins have the talker's own voice too.

## The threshold

| Least share | Remarks: right; wrong; nameless; of a noise | Pieces linked: right; wrong |
|--:|---|---|
| None, as before | 14; 9; 14; 3 | 1,683; 192 |
| 50% | 14; 6; 17; 3 | 1,633; 111 |
| **60%** | 13; 4; 21; 2 | 1,570; 83 |
| 70% | 12; 3; 23; 2 | 1,457; 47 |

So it removes over half of the wrong links, and one right link in 15. Seven more of 40 remarks are then listed as talkers. In the two board rooms of 24 nodes, about one in ten of the pieces that were linked no longer is.

Two of those rooms (671105, 671106) were then played whole. They had 1 wrong link, where they had had 3, and listed 15 talkers for 12 people, where they had listed 16. [The learned choice](one-learned-choice.md) came in between, so that is not this change's gain alone.

## Remarks with no track

Those were taken for the extra talkers of [the long meeting](one-reconciler.md#the-long-meeting). Such a remark now takes the only track whose best node, within the remark, is its own. It must then pass the same threshold.
Of 76 sure detections with no track, that linked 40 rightly and 1 wrongly. To look a second to either side linked 4 of 20 wrongly, without the threshold.
It linked none of the four true remarks that had no track, all of them in a room's first five seconds. **The long meeting was not played again,** so whether it now lists more talkers or fewer is not known.

## Cost

One byte for each detection, and about 0.3 ms of the coordinator's time in each window with several talkers. No sound changes.

## What stands in the way

- Windows count alike, however loud. A level in each detection would weigh them.
- The fit flatters a soft talker. In a toy room where one was 12 dB softer throughout, it correlated with the truth at 0.93, but often told 0.8 for a true 0.3.
- The fit cannot part two people who share their best nodes, and it knows nothing of a voice that was not detected.
- A remark is still fetched from its own best node, and not from the one where its share is greatest.
