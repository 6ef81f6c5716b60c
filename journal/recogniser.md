*Current.*

# The recogniser: Moonshine drafts, and Whisper's turbo model has the last word

## The problem
Captions came from Moonshine tiny, which read each growing phrase again every 0.7 s. It knew only English, got a third of the words wrong in hard rooms,
and rewrote about 70 shown words for each 100 that it ended with. The aims were at most 0.7 of its errors, a first showing within 1.0 s (4.5 s at 99%),
half the changes, and 1.6 cores a room.

## The rooms
Seven rooms of a real day (seeds 930000 to 930005 and 930007; the reception cut to 60 s), before the loudspeakers' echo was taken out. Their ten readers are from
LibriSpeech test-other. **The transcripts are model-labelled**, by large-v3-turbo on the dry files, which flatters that model. One run each, so a point is noise.
CPU time is of an AMD EPYC with AVX-512 and VNNI, whose other cores were busy. docs/figures.md has the figures of fresh rooms, with other readers and true transcripts.

## The final pass
| Word errors, % | keynote | panel | board | reception | keynote | board | mean | cores, mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Moonshine tiny, four beams | 46.5 | 21.6 | 26.6 | 36.9 | 40.3 | 34.1 | 34.3 | 0.10 |
| Whisper small | 29.8 | 17.2 | 20.6 | 25.1 | 29.4 | 22.2 | 24.1 | 0.30 |
| Whisper small.en | 24.5 | 14.8 | 16.7 | 27.2 | 32.4 | 23.0 | 23.1 | 0.33 |
| **Whisper large-v3-turbo** | 23.1 | 10.4 | 11.9 | 17.7 | 27.9 | 19.9 | 18.5 | 0.91 |

The plan was small. It only touches the limit of 0.7, so turbo is the default, and small is a `--recogniser`. The price is a download of 1.6 GB, about 2 GB of
memory for each captioned room, and a final text that comes 2 to 5 s after its phrase is cut.

The encoder gets the phrase and 2 s of silence. Turbo then loops on many phrases under 4 s. On the panel and the first board room:

| | Errors | Cores |
|---|--:|--:|
| A loop is read again with 8 s of silence | 10.4, 11.9 | 0.65 |
| **A loop is only cut** | 10.7, 11.9 | 0.58 |
| Read again, and every window at least 7 s | 10.2, 14.3 | 0.74 |
| Only cut, with 1 s of silence and at least 6 s | 12.4, 13.3 | 0.56 |
| Read again, with 1 s of silence (the board room) | 15.0 | 0.80 |

Cutting at the first repeat would lose the rest of "thank you very much, thank you very much, and now". So a reading that ends by itself is cut only if nothing new follows.

Word errors hid a fault: turbo wrote 41 of 90 longer English lines with no capitals or punctuation. Given "Yes, I see." as the text before, it did so in 2 of 88.
Errors were 17.1% without that and 17.2% with it, in four keynotes and panels (930000, 930001, 930006 and 930020) with the readers of the reported figures.

**Headroom.** The encoder needs 63 billion 8-bit operations for a second of window, and took 0.16 to 0.19 s: 350 billion a second, perhaps two fifths of the core's peak. Two thirds
of the time was in oneDNN's products. Small's decoder took about 37 ms a token, to read 150 MB, far below the memory's speed. `CT2_USE_MKL=1` was eight times slower on this
processor. `CT2_FORCE_CPU_ISA=AVX512` can touch only a fifth of the time, and was left alone.

## Drafts
On the two board rooms, by `benchmarks/captions.py`. The final pass was turbo's stored text, after 0.33 s for each second of its window.

| | First shown, median / 99%, s | Changes for 100 words | Cores for drafts |
|---|--:|--:|--:|
| Before, with its 0.5 s tick, finals included | 0.98 / 2.4 | 75, 67 | 0.26 |
| Moonshine every 0.38 s. The newest word is hidden, unless 0.15 s of quiet follows | 0.77 / 5.2 | 45, 48 | 0.23 |
| That, with no tokens kept from earlier readings | 0.80 / 5.2 | 46, 48 | 0.34 |
| That, keeping doubtful readings | 0.75 / 5.2 | 48, 48 | 0.21 |
| That, by Whisper base.en every 0.5 s | 0.91 / 5.4 | 39, 42 | 0.41 |
| That, with two words hidden | 0.99 / 5.2 | 39, 45 | 0.24 |
| **Up to the last word that two readings share, every 0.32 s** | 0.86 / 4.7 | 32, 34 | 0.25 |
| The same every 0.38 s | 0.98 / 4.9 | 32, 35 | 0.22 |
| The same every 0.5 s | 1.22 / 4.7 | 27, 32 | 0.22 |
| The same every 0.32 s, and all words at a pause | 0.85 / 4.6 | 33, 38 | 0.25 |

The tail is worse than before, since a word that only the final pass gets right waits for it. A word is in its last form after 9.3 s at 99%, where it was after 5 s.

A stream has one draft, as before, so programs that read `--json` go on working. While a phrase waits for its final pass, that draft also holds the next phrase's words.

Whisper base drafts other languages. Every 0.32 s it took 0.75 cores a talker, so it reads every 0.5 s. Its delays were not measured.

## The voice detector
Whisper read applause as "I'm not going to die". Pieces of recorded noises that pass, and words of the seven rooms that are kept:

| | Applause, of 96 | Instrumental music, of 138 | Coughs, sneezes, laughs, of 108 | Other, of 486 | Words, of 3,565 |
|---|--:|--:|--:|--:|--:|
| Silero over 0.5 for 0.15 s | 2 | 7 | 52 | 12 | 3,565 |
| Silero over 0.9 for 0.25 s | 0 | 0 | 1 | 0 | 3,546 |
| The first, and the speaker net's log odds of speech over 2 | 0 | 0 | 15 | 4 | 3,551 |
| **Silero over 0.9 for 0.5 s; or else over 0.8 once, and the net agrees** | 0 | 0 | 11 | 4 | 3,565 |

The rule was chosen on these noises, and the net's last layer may have been fitted on them, so other halls' applause may do worse. The words are those that the first rule let through.

## Names
A line moves to a talker whose voiceprint is nearer than its own stream's by 0.2 in cosine, and over 0.5. The last 400 lines are judged again at each new one.
In the seven rooms it moved one line of three words, rightly, and no room's errors changed. An earlier trial on six other rooms moved three lines of 235, and took
a keynote from 29.6 to 15.2%. It stays for such rooms. Two people's voiceprints were as near as 0.53, so talkers are never joined.
A line that has leaked into another stream moves too, and its talker then has those words twice.

This is the client's one use of the nodes' code. The import linter allows just that line.

## Memory
CTranslate2 deals work round its threads, and the allocator keeps about 70 MB for each. With one for each of 32 cores a process grew to 3.4 GB. It now has eight.

## Not measured here
The word list's gain, and the choice of respelling over a prompt, rest on that earlier trial: of 36 listed words, 13 were right with neither, 18 with respelling and 1 false, and 24 with a prompt and 7 false.
No spontaneous speech was tried, no room in another language, and no server but our own.
