*[One reconciler](one-reconciler.md) has replaced its marks, time limits and thresholds. The rule for what is carried stands.*

# Speech that no stream has carried is owed

**The problem.** Sound was kept only once somebody had been recognised. A quarter of all short remarks were in no export ([SP1](bugs/SP1-a-short-remark-was-in-no-stream.md)),
and `talkers_missing` could not see it. `lab/check/remarks.py` now looks for each 128 ms of a remark by its sound. `micmesh check` did not use it at first. It now does, and reports `remarks_missing`.

| Option | Outcome |
|---|---|
| Give every candidate a stream at once | Not built. Each cough would be a talker, and most votes never become candidates. |
| Always keep one microphone | Not built. A far one serves few seats, and all speech would come twice. |
| Let the coordinator decide from its plans | Not built. It cannot know what a head muted, or how much backfill came. |
| The gateway holds every hearing against what passed the gate | **Chosen.** One rule covers votes, first words, changes of seat, jams and outages. |

The gateway asks and the coordinator answers, so a request is also an acknowledgement. `Hearings` replaces `Overheard` on the radio. No stored format changes.

## What it gains

`python -m benchmarks.remarks SEED`: 20 rooms of 12 to 60 nodes, 500 remarks of 0.3 to 2 s, and readers that were not used for development. Its export is history through the stitcher and the gate.

| | e0c9cec2, seed 552000 | 612317d0, the same | e30b8e14, seed 553000 |
|---|--:|--:|--:|
| Remarks of which under half is in history | 70 | 3 | 1 |
| Likewise in the export | 119 | 3 | 2 |
| Seconds of remarks that the export lacks | 93.2 | 6.1 | 7.0 |
| Seconds of 360 of first turns | 11.4 | 3.9 | 4.2 |
| Remarks of which half is in another's file, at a tenth of their level or more | 117 | 115 | 61 |
| Of 60 pieces said outside a meeting or in a mute, those with a trace in history | 0 | 0 | 0 |
| Nameless streams; those with no speech, among some 165 noises | 0 | 186; 1 | 197; 1 |
| Talkers; those with no speech | 124; 1 | 131; 3 | 119; 0 |
| Seconds of speech, of about 1,130, in a nameless stream and in another | 0 | 99 | 80 |

The last column also has later changes to the guard. In one room with 15 silent minutes (seed 552100), all 25 remarks were exported.

## What it costs

Some speech comes twice. A nameless stream is a bare microphone, so it also has whoever was being interrupted, and a remark may have leaked into a talker's stream as well.

A real day of 20 rooms (seed 551000) ran at e0c9cec2 and at 612317d0. Only 12 pairs finished in the time given, and none was a reception. The first mean is of those 12. In the other rows, the earlier figure has a thirteenth room.

| Mean of a room of 120 s | Before | After |
|---|--:|--:|
| `gain_db` | 8.1 | 9.1 |
| `degraded_share` | 1.5% | 1.5% |
| `late_share` | 0.08% | 0.17% |
| `leak_db` | -33.1 | -28.7 |
| `der` | 10.3% | 12.4% |
| `streams`; `ghost_streams` | 5.9; 0.4 | 9.6; 1.4 |
| `kbps_mean` | 2,391 | 2,384 |

The gain differs by 1.0 ± 0.5 dB, which is probably chance: no filter changed. So an hour has about 100 nameless streams. Each has a FLAC file in an export, and after an erasure each is withheld until a person decides.
A meeting is called saved 1 to 3 s later. Captions were not measured.

## What failed

- **Counting a frame that is sent in doubt as carrying a remark.** That left a remark under two wrong names, and a third of it in none.
  In three rooms, letting all such frames through the gate put 22 of 75 remarks under a wrong name, against 12, and saved one.
- **A second look that went on once half the nodes had answered** lost the end of a remark.
- **Telling of skipped slots only after the tracker's next refresh** kept a closed meeting unsaved for 6 s.
- **Starting a stream with its head's first frame** left a hole of 0.26 s after a blind spell. Such a stream now skips none.
- The new datagrams shifted a seeded test, and showed that a congested gateway repeated a frame twice without its audio, to a keeper that had said that it lacked that. It now sends the audio.
- **Keeping sound for hearings that no review had seen yet** made every node spool after a long stall. A second look's hearings are over 20 s old when they come, and an announcement in the 0.25 s before the next review
  asked for that sound, though a stream had carried it. Only what a review leaves unsettled is kept now, so sound that is really owed is announced up to 0.25 s later.
  `tests/node/test_starvation.py::test_a_stall_costs_gain_and_nothing_else` showed it.

## Noises, silence and the finds' scripts

**Captions.** Seven rooms with 114 noises had no talker and no nameless stream without speech. One phrase had no speech, and Whisper's pipeline made no line of it.

**Fifteen silent minutes** (seed 558045, 12 nodes, 199 noises, development voices): all 25 remarks were exported, and no noise became a talker. This ran with [SP5](bugs/SP5-a-remark-that-no-tracker-hears.md)'s trial threshold of 15%;
the remarks that were fetched after the silence all had over 70%. Of 47 phrases with no speech, none became a line. So noises do become nameless streams, but no captions.

**The scripts** ran as real processes, at a3792274 but for SA2's last two runs, at 2864fe1a.

| Find | Seeds | Showed its bug | What had to be adapted |
|---|---|---|---|
| SP1, SP2, SP3, SP4 | 61, 62, 63 | 0 of 3 each | Nothing |
| ED1 | 1, 2, 3 | 0 of 3 | The phone sends what `Sender.receive` returns. |
| SA2 | Its own | 0 of 3 | `--trust` for nodes, and `--no-tls` for the rest. Two earlier starts failed for want of that. |
