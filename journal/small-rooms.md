*Current.*

# A floor under small rooms

On a real conversation at two microphones, `separate` had 29% word errors and an automatic mixer 18% ([RI2](bugs/RI2-small-rooms-lost-to-the-louder-microphone.md)). `benchmarks/small_rooms.py` draws such rooms. With the health rule mended, the right number of files came out in 16 of its 24 development rooms: one had nine files for two people, and another two for three.

Levels do not care about delays, and a recording can be read twice. So with up to four microphones, `offline/small_rooms` clusters the frames by loudest microphone, filter voice and voiceprint, finds the turns by Viterbi's algorithm, and gives each turn to its talker. It keeps the filter's sound where that is whole, and puts in the bare microphone where it is not.

## Development

Seeds 100 to 155, and ten readers whose reference texts are the recogniser's reading of the dry speech, so they are model-labelled. The figures are word errors. A room varies by about five with the least change of its sound.

| 24 rooms, a quarter with microphones anywhere | Errors |
|---|--:|
| The louder microphone | 1,604 |
| The filter alone, with the health rule mended | 1,828 |
| The first remix | 1,239 |
| The same, always bare where one person speaks | 1,250 |
| With a voice that copies another's spectrogram taken for no overlap | 1,196 |

| 42 rooms in which each talker has a microphone | Errors |
|---|--:|
| The louder microphone | 1,985 |
| A second talker is believed if the filter has both | 1,973 |
| The same, always bare where one person speaks | 1,977 |
| Bare more readily; less readily | 1,967; 1,997 |
| A second talker is never believed | 1,940 |
| Believed if the levels allow it, whether or not the filter has the first | 2,037 |
| Believed if the levels allow it and the filter has both | 1,926 |
| The same, with odds against a change of 3 in pauses and 7 in speech, and not 4 | 1,966 |

The last but one was taken, with odds of 3 and 4.5, which were not run on these rooms. They keep the end of a short answer at a microphone that clips.

**A wrong guess** was that the louder microphone would be easy to beat. Where it picks the right microphone it is as good as gating by the truth: 41 errors against 48, 43 against 46, and 55 against 44. So there the remix only draws level. It wins where gains differ or people share a microphone.

**The first remix hurt rooms with overlap.** It cut a voice wherever the levels named another talker, and twelve rooms with 1.5 talkers at once fell from 5.7 to 4.8 dB, one by 8.5. Levels now overrule the filter only between talkers whose signatures are 6 dB apart, and nothing is remixed if people speak at once for over 35% of the time. Thirty rooms with 1 to 1.5 at once then had 5.08 dB against 5.13: 24 within 0.1 dB, the best 3.5 dB up, and the worst 4.7 dB down, which was not traced.

**Two people in one file.** A file's seconds are sorted into two and three groups, and their voiceprints compared. Of 55 files of one person the least log odds were -2.6, and of 24 sums of two people all but one were under -4. Under -3 the file is named. It is not split, since a reader who plays a part would then get two files.

## The result

Seeds 7000 to 7019, on readers that were not used above, run once: 23.0% against 45.6%, and one file for each talker in all 20. The louder microphone had 1 to 4 fewer errors in six rooms. The real conversation was not at hand, and was not tried again.
