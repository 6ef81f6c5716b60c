# Breaking the transcripts

Stored transcripts, captioners, lasting links, the client's folder and Whisper were tried as a venue's staff would use them, by a model that had written none of them.
It read the code for orders of events that no test had, and played each against real archive servers. It then ran whole rooms as real processes.

## What broke

| Bug | Kind | |
|---|---|---|
| [U1](bugs/U1-a-private-stretch-on-the-poster.md) | Leak | What was said in private appeared on the room's links. |
| [U2](bugs/U2-a-correction-missed-its-readers.md), [U3](bugs/U3-a-phone-kept-a-corrected-line.md) | Leak | Corrections missed another proxy's readers, and phones that were away. |
| [U5](bugs/U5-words-from-outside-an-exported-span.md) | Leak | The export of a span had words from outside it. |
| [U10](bugs/U10-a-guest-got-the-word-list.md) | Leak | A guest got the word list. |
| [U4](bugs/U4-an-undone-correction-lost-its-line.md) | Loss | Undoing a correction lost its line. |
| [U6](bugs/U6-a-language-with-no-model-was-stored-as-silence.md) | Wrong answer | A language with no model was stored as silence. |
| [U7](bugs/U7-the-word-list-ignored-vowel-signs.md) | Wrong answer | The word list replaced other words in Devanagari. |
| [U8](bugs/U8-the-demo-kept-no-transcript.md), [U9](bugs/U9-a-transcript-missed-an-export-and-a-retention.md) | Wrong answer | The search found nothing in the demo, nor after an export. |
| [U12](bugs/U12-proxies-passed-a-room-back-and-forth.md) | Outage | With a busy gateway, two proxies passed a room back and forth, and it had no captions. |
| [U13](bugs/U13-a-second-erasure-put-a-meeting-in-doubt.md) | Wrong answer | A second erasure could put the whole meeting in doubt. |
| [U14](bugs/U14-a-locked-file-was-called-unreadable.md) | Outage | A proxy did not start while its file of orders was locked. |
| [U11](bugs/U11-an-erasure-brings-back-a-line-that-was-taken-out.md) | Loss | An erasure brings back words that staff had taken out. |

The rule that a line goes with its sound held. Most faults were in changes that touch no sound: privacy, a correction, its undoing.

For U1 there were three ways. Refusing to make a meeting public is safe, but a confidential item would then need a meeting of its own. A second feed for the links would keep
the private lines for those who have the code, at the price of two boards for each room. Hiding them from all readers uses what erasures already do, and was chosen.

## The default path

`micmesh demo` with recorded speech, ten nodes, two talkers and Whisper large-v3-turbo, all on two cores of a busy machine. One reader followed the captions for a minute, and the meeting was then closed.
Each column is one run. The models were already there, and `--seconds` kept the room up for the export.

| Seconds | With no store (U8) | With one |
|---|--:|--:|
| From the command to an open meeting | 17 | 20 |
| `meeting close` | 1.2 | 1.8 |
| `meeting transcript`, until it is whole | 43.7 | 18.3 |
| `meeting correct` | Refused | 0.7 |
| `meeting search` | Found nothing | 0.6 |
| `meeting export` | 41.3 | 4.0 |

With no options and no reader, the demo took 87 s to its report, gained 9.8 dB, and kept all five promises.
Two cores are too few for the room and Whisper together: four of 16 lines were left for the close. The demo has no secret, so it makes no guest's link.
Its report knows nothing of a close: it counts the rest of the run as lost sound, and once took a frame that was erased for being after the close for a broken promise.

## What held

A room of six nodes ran as real processes for 68 s, with a store, Moonshine and two captioners. One captioner was killed, the room was muted for 6 s, and the title, the retention and the word list were changed.

- All 11 live lines were in the transcript once, and the phrase that the close cut was added. None had muted time.
- A title, names and corrections with `../`, `CON:`, markup, `-->`, `{\an8}`, Arabic and Japanese stayed text in file names, SRT and WebVTT. A talker called Mix got `Mix+2.wav`.
- A word list with a byte order mark and CRLF was read as a clean one. "istanbul strasse" found "İstanbul Straße".
- After a talker's erasure their words were not in the transcript, the search or a guest's export. No file of the run had the words that were looked for in the clear.
- After the meeting's deletion no store had a text, and the index had no row.
- A revoked link was refused. So was a retention that had passed already.
- A program written from the caption documents of 419c8d74 ran unchanged, and that version's `meeting export` worked against today's proxy.

`separate --transcript` took 18 s for a recording of 14 s with Whisper, and 7 s with no models and the hub's client set offline. It then said that it used English only, as it did when `MICMESH_MODELS` named a file.
A `--recogniser` folder that was absent or had no model was refused in 3 s.

## Not tried

`micmesh host`, a download from the hub, a recogniser's server, a store in S3, and a meeting of over two minutes. The loss of a proxy and an expiry were left to the existing tests.

One oddity was not traced: deleting a closed meeting in the lab printed that its nodes may still be listening.
