*Current.*

# A virtual desk feed for halls with loudspeakers

## The problem
A stream estimates a microphone, so in a hall it keeps the loudspeakers' echo. A head's [clear signal](clear.md) removes little of that, since it predicts from six inputs.
But loudspeakers do not move, and the gateway hears every sender. So one large filter there can learn them, whoever holds the microphone. [docs/internals/clear.md](../docs/internals/clear.md#halls-with-loudspeakers) says how it works.

## What it gains
Ten fresh rooms of a real day (seeds from 931000, LibriSpeech, two heads) ran on virtual time. Each was captioned twice: as recorded, and with the heads' clear frames put back. So the pairs are exact.
These are `caption_wer` in %, without the desk and with it, before the last two changes below.

| Rooms | Moonshine | Lower in | Whisper large-v3-turbo | Lower in |
|---|--:|--:|--:|--:|
| 6 keynotes | 26.5, **19.6** (-7.0 ± 1.8) | 6 | 15.2, **13.3** (-2.0 ± 1.4) | 4 |
| Their presenters alone | 27.4, **17.2** | 6 | | |
| 2 panels with a presenter | 32.5, **26.6** | 2 | 23.2, **20.7** | 2 |
| 2 panels with a roving microphone | 28.5, **24.8** | 2 | 17.6, **21.3** | 0 |

Whisper bears echo far better, so it gains less. **With Whisper and a roving microphone, no gain has been shown.** After the last two changes, three such panels went from 22.7 to 24.1, and one keynote stayed at 10.3.
What is left there is a word or two at a handover that both talkers get, and in the worst room one line that the recogniser made up.

As real processes, in one room of 70 s on four busy cores, an answer came when its frame was 154 ms old at the median, and 95% were accepted. No promised frame was late.
The worker took 0.30 of a core and 271 MB. After a kill it answered again in 2.7 s, and had learned the hall some 5 s later.

## The options
Four other rooms (3000, 3020, 3040 and the roving 3026) were taped with the training voices, and replayed. Errors are Moonshine's captions against a reading of the dry voices. Under one point is noise.

| Change, by itself | Errors, % | Cores |
|---|--:|--:|
| No virtual desk | 27.2 | |
| Any stream may get the voice, at half the odds if the tracker heard its talker unamplified (3020, 3000 and 3026) | 23.6, against 22.2 with the next row | |
| **Only a talker who was last heard amplified** | 19.4 | 0.20 |
| 5 taps, not 8 | 19.8 | 0.18 |
| 12 taps | 19.3 | 0.45 |
| It begins after 8 s of speech, not 4; its hangover is doubled | 19.5; 19.5 | |
| **Routing by `active` alone**, not by which bins a head keeps, as the commit "Give a hall's clear signal a virtual desk feed" did | 18.8 | |
| **And the level of the promised frames**, so that the heads' clear ones are not needed | 19.5 | |
| **Learning from one slot in three when mature** (from 20 s here, and 32 s as built) | 19.0 | Learning: 0.17 to 0.09 |

The synthesis window is zero over its first hop. So the sound is on the frames' own grid, where a symmetric window would make it 16 ms late.

**Replaced senders.** Playing one tape over and over showed a fault that two minutes hide. Its errors rose from 21% to 26%, since each start replaces many senders, and minutes of old sums drowned what the new ones heard.
The past now counts for only 6 s once a node is replaced, and the second playing has 22%. A past of 2 s was no better, nor was leaving young channels out of the Wiener gain.

**Handovers.** In three roving rooms (3026, 3031, 3046), these are the frames of amplified speech that went to the right stream and to a wrong one.

| Rule | Right | Wrong |
|---|--:|--:|
| The best score, with a bonus for the holder | 3,111 | 195 |
| Only whoever the tracker last heard amplified | 2,825 | 221 |
| Nobody, while another speaks and the holder does not | 3,103 | 145 |
| **And nobody, while a rival has half the best score** | 2,812 | **73** |

## Not tried
A real hall, whose responses drift; a gateway's takeover or Wi-Fi while it runs; and taking the loudspeakers out of other talkers' signals.
