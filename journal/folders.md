*Current.*

# Reading a folder as an editor would

**The problem.** `micmesh separate` lost speech from ordinary recordings, often with exit 0. A polywav with its mix first kept 4 turns of 15, and so nearly did one beside a phone.
A WAV over 4 GB was read halfway. A pause, a split file, a late start or a dead input spoiled the job or had it refused. Twelve such folders shared three assumptions:
that a file is a device, that a header is true, and that a recording is one unbroken run.

**The design** drops all three. `files.py` decodes, `timeline.py` places, `alignment.py` refines, `redundancy.py` leaves out, and `folder.py` accounts for each track.
All twelve folders now have every turn, at 20 to 32 dB. The library takes the same path from the timeline on.

## Options, each by itself

| Question | Tried | Result |
|---|---|---|
| Where does a take lie? | Loudness alone, in steps of 3 s (in the commit that added `timeline.py`) | 4 of 29 test folders were wrong. Unrelated speech was laid over the meeting, and a pause of 1 s was missed. |
| | **Loudness proposes, and GCC-PHAT confirms each 2 s** | 1 of 29, where two meetings shared a synthetic phrase. Chance gave a peak of 4.6 times the mean power, and at most 15.7 in 9,000 trials. True pairs had medians of 42 to 80. |
| | **And more must match, the longer the overlap** | 0 of 29. |
| | **Coherence over gaps of 0.26 to 0.83 s confirms each step, and GCC-PHAT only follows the lag** | Of 160 meetings whose four devices all split their files, 17 were put wrongly before, and 1 is now ([R202](bugs/R202-consecutive-files-were-laid-over-each-other.md)). |
| Where does a device that comes back lie, to the sample? | Each pair's earlier paths by themselves | 50 and 117 samples out in a test, since another talker also makes a peak. |
| | **The sum over all its pairs** | Within 1 sample there. It is still up to 6 ms out in a dry room whose talker changed across the pause. |
| Which track is the mix? | The first independent channels are kept, as before | It kept the mix, and dropped two microphones. |
| | The track that fixed filters explain best from the others | Right for fixed faders. With faders that moved by 6 dB: 7 files for 4 talkers, at 9.8 dB. With a compressed mixdown: 5 files. |
| | **The same, with each source's level free in each frame** | 4 files in both, at 28.6 and 28.7 dB. An automatic mixer's track is found too. |
| What one microphone heard alone | Left to the stages | All of it went to one talker, and two turns of another two were in no file of theirs. |
| | **Shared out by voiceprint, and kept whole in `unseparated.wav`** | Each turn of that room is in its talker's file, as the bare microphone. One room only. |
| Long sound | Mapped files in `/tmp`, as before | Not measured. Mapped pages count as memory, and `/tmp` often is memory. |
| | **One unnamed file beside the result, by `pread`** | 207 MB for 1 minute, and 206 MB for 10. |

[E7](bugs/E7-a-recording-given-twice.md) has the options for coded copies.

On 59 devices in five rendered rooms with restless talkers (0.17 to 0.8 s of echo, 10 to 45 dB), of which half had a pause of 0.3 to 15 s, every start was within 60 ms and every pause within 10 ms.
One device was cut at a slip of 6 ms that it did not have.

## Wrong guesses
- **That FFmpeg's `ignore_length` is all that a WAV needs.** It then plays the closing tags as a bang, so we find where they begin. And given a file that it can seek in, it looks for tags
  from the stated end onwards, which in 4 GB of silence had not ended after 3 minutes. As a pipe, 8.3 GB takes 30 s.
- **That music would have to be told from speech.** A voice that the speaker net does not take for speech is written as `not-speech-N.wav`. But in both rooms with real music it now gets no stream at all,
  and we did not find which change did that. So the rule is tested only with a stand-in.
- **That the rehearsal may start as soon as two devices have.** In four rooms of `benchmarks/separate.py --apart` (seeds 2100 to 2103, one run each), the call then gained 12.9, 12.1, 10.5 and 10.4 dB,
  against 15.5, 12.0, 10.2 and 11.6 before this work. Waiting for those that start within seconds brought the first to 15.1. The last stayed at 10.4, and we do not know why. The other two were not run again.
