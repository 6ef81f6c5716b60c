*Replaced by [hypotheses.md](../hypotheses.md) and [identity.md](../identity.md).* The rigs named here are in f312ac6, and the small net's training in 424c0d6.

# Identity by voice

**Problem.** Identity was the seat. A newcomer inherited the leaver's stream, and two who swapped seats swapped streams.
Speech in another person's stream counts as silence, so one swap took a room from about 12 dB to 3.

**Choice.** The gateway embeds each second of each stream with a small net of our own, and tells the coordinator which
streams have the wrong talker. All figures are on virtual time.

## Which embedding

`benchmarks/speaker_trials.py`: 10 s of a stream before everyone changes places, against pieces from after, with two to three
talking at once. Equal error rate in % at 1, 2 and 4 s. The reported readers are 16 of LibriSpeech's (seeds 7111 to 7116;
706, 349 and 170 target trials, so a point at 4 s is within the noise). The choice was made on 10 other readers (7101 to 7106).

| | Held-out readers, stream | Reported readers, stream | Reported, microphone | For a second of speech |
|---|---|---|---|---|
| CAM++, the teacher | 5.5, 3.1, 1.3 | 4.1, 2.0, 1.2 | 10.9, 5.4, 1.2 | 17 ms, 28 MB, PyTorch |
| Student, contrastive weight 0.05 | 9.5, 6.0, 3.9 | 12.5, 7.1, 4.7 | 14.9, 10.9, 7.5 | |
| **Student, 0.3** | 6.4, 4.0, 3.2 | **8.4, 5.2, 3.4** | 11.2, 8.6, 6.2 | 2.3 ms, 1.2 MB, numpy |
| Student, 1.0 | 7.0, 5.4, 4.1 | 8.5, 6.5, 4.7 | 11.8, 10.0, 6.8 | |

The teacher is clearly better. But the one package that we found to ship it needs PyTorch, numba and a clustering stack, and
at 17 ms it would need a thread of its own. The student runs inside the gateway's step, so a virtual run stays exact, and it
also tells speech from noise. The aim was 8% at 2 s and 4% at 4 s. Training twice, on two machines, gave the same weights.

These figures flatter the student. It keeps the long-term spectrum, and each LibriSpeech reader has their own microphone, which
people in one room do not. A student trained for 100 steps on 48 voices already reached 11.8% at 2 s on the held-out readers.

## What it is worth

`benchmarks/seat_changes.py`, seeds 7300 to 7307, reported readers, at 4522ae7: two people swap seats and a newcomer takes a third.

| | Have their own stream | Seconds of their speech elsewhere | `gain_db` | `wer` | `caption_wer` |
|---|---|---|---|---|---|
| By place alone | 15 of 32 | 19.9 | 3.0 | 46% | 43% |
| With voices | 31 of 32 | 2.2 | 12.2 | 26% | 20% |

When all nodes reboot (`scenarios/faults/blackout.toml`), the three streams end, and their successors got the right
`same_talker` after 15, 17 and 87 s. In `everyone-moves` all four changes of stream were linked, and none wrongly.

Where nobody changes seats it is not free. In 12 tidy rooms of held-out readers it ended one young stream and exchanged one
pair twice; we did not find out whether the tracker had been right. In 20 tidy rooms of the reported readers it made one wrong link.

## Wrong guesses

- **A lower contrastive weight trains faster, so it is better** (117bfa4). On new readers it was the worst of the three.
- **A calibrated cosine is enough to link two streams** (5ac8e0f). The net gives different eSpeak voices cosines of 0.98, and
  one room had four wrong links. Their segments hardly scatter either, so a link now needs two voiceprints to be as close as
  their own scatter (8d930e3). One wrong link came back, between two young streams, so a live stream now needs 8 s to be ended.
- **A stream that echoes another is the same person's.** It may be a quiet talker's, full of leaks. It is ended but not linked (bbbee13).
- **A stranger should be acted on as soon as the odds allow.** In `afternoon` (at bfa0e1f), two seconds of another voice
  ended a long-standing stream three times: `wer` was 45%, and `caption_wer`, which follows the links, 14%. An end now takes
  four strange seconds in a row, and an exchange two. On a replay of that run the three ends are gone. The table
  above is from before this change. After it (f9d2fdc), seeds 7300, 7302 and 7303 gave 10 of 12 their own stream and
  10.8 dB, against 11 of 12 and 9.4 dB before; the tracker had changed too. `afternoon` has not been run again.
- **A returning talker should always get their old stream back.** That is a second change of stream, and the filter starts
  again, so only a stream with four times the speech is handed back. This one was reasoned, not measured.

## Not solved

- A similar voice in the same seat is missed: with the held-out readers, 2 newcomers and 1 swap in 8 rooms.
- A swap that is first taken for two strangers costs both streams (seed 7302: 5.2 dB).
- Voiceprints do not survive their gateway. It could make them again from the archive.
- A roving microphone changes hands faster than a second of speech can show it.
