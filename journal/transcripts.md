# Stored transcripts, captioners and lasting links

Tried as a venue would, nothing that came out could go to a client: no word could be corrected, each export recognised everything again, every recogniser ran on the proxy's machine
(30 rooms need some 40 cores), two proxies captioned the same room twice, and a caption screen died with each meeting. Only the chosen designs were built. The others' figures are estimates.

## Where the text is

An hour takes 116 kB with its words' times, so a year of 30 rooms at 10 hours a day is 13 GB.

| Option | Verdict |
|---|---|
| Notes in the ledger | Every proxy and gateway reads all of its ledgers at a start. No. |
| A stream in NATS | NATS reads all that it holds after a kill: 7 s for 2 GB. No. |
| The proxy's folder | It is lost with that disk, and `micmesh archive delete` goes around it. No. |
| **An object for each hour in the store, through the movers** | No start reads it, and it has the sound's key, copies and erasures. A line costs a rewrite of its hour, 0.05 s. It cannot be read while the store is away. |

## One rule in place of cases

A line names the frames that it came from, as they were published. It is served only if the verdict serves them all, and is destroyed with any of them. Frames that gave no words get an empty line.
So **sound that no served line names is owed**, and is read from the archive. That covers a dead captioner, an outage that is fetched later, a phrase that a close or a missed mute cut,
what an erasure leaves of a neighbour's line, the losing side of a split, meetings of earlier formats, and transcribing again.

Dropping only the words whose times overlap an erasure would keep more corrections. But word times are out by 0.12 s at 90%, and a corrected line has none, so that would not be sure.
Text waits until the archive has an extent for its frames, since sweeps reach nothing else.

## Who captions a room

| Option | Verdict |
|---|---|
| Captioners elect each other through the archive | Each would hold the archive's token, which erases everything. |
| The gateway passes captions on | More work in the process that has the tightest deadline. |
| **Proxies rank themselves over NATS's plain messages; captioners only work for them** | A captioner needs one revocable token. A proxy's death restarts its rooms' recognisers, 5 s. A split costs only cores. |

A dead recogniser's draft used to be finished as it stood. Drafts now hide their newest word, so the successor reads the phrase again.

## The search

SQLite's FTS5 would keep words in plain form, and before version 3.42 it cannot overwrite them. Each meeting has one row of keyed 4-byte hashes, scanned with `instr`: 0.5 to 0.7 s for 33,000 meetings.
The row only says which transcripts to read, so a stale one shows nothing.

## Links

A printed code that follows a room also follows its confidential meetings. So a meeting can be private. That is not the default, since a screen that needs an action for each meeting was the fault to mend.

## What went wrong

- The proxy cuts a client that sends over 128 bytes a second. It cut each captioner every few seconds, and the test of deaths passed all the same, since every restart lost nothing. Only the log showed it.
- A successor captioned the 40 s from before the first run had begun, out of order. An older test caught it.
- Summaries do not list a stream that was stored early and never saved. So each meeting's segment labels are held against its lines once.
- Reading 8 hours took 0.6 to 1.1 s, and each correction read it again. Without the words' times, and with the proxy's own correction applied in place, a correction takes 0.07 s.

One trial had real speech: six nodes as real processes, Moonshine, a killed captioner, a gateway that was dead for 12 s, and a mute. All 23 live lines were in the stored transcript, once each.
The phrase that the close cut was added, and the transcript was whole 5 s after the close.
