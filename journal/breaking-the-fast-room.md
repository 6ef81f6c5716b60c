# Trying to break the fast room

After b0bde145 a room got a pair of heads, native kernels, a native way to open datagrams, and nodes that sleep and put work off.
This is half an hour's check of that, by a model that wrote none of it, at 7e555c69 to a7e3e2a4. All of it ran on virtual time or in one process.

## What broke

| Bug | New in the fast room? | |
|---|---|---|
| [Q500](bugs/Q500-uncut-sound-before-an-overrun.md): a spare lost up to three blocks before an overrun | Yes | Fixed |
| [Q501](bugs/Q501-sketches-of-erased-sound.md): a few erased blocks were still sketched | No | Fixed |
| [Q502](bugs/Q502-an-offset-in-a-late-talkers-first-words.md): `separate` left a DC offset in a late talker's first words | No | Fixed |
| 59 misses of the 1 dB promise in a room of twelve talkers, below | No | Traced in [H102](bugs/H102-a-stand-in-head-made-a-stranger.md) |

Q500 was found by reading, and the first tests for it passed. The stubbed tracker makes nearly every node a sender, 23 of 24.
So **the explorer's rooms of 5 to 9 nodes have next to no spares**, and spares are the nodes that put work off.
Two rows below cap the senders for that reason, by patching `LoadShedder.limits`. The explorer does not yet draw such rooms itself.

## Real filters under faults

Each room ran for 32 s. A head was cut off one way for 2 s, two were paused for 1.5 s, two were killed for 2 s, and one was cut off for 2 s.
These are single runs, and one room varies by 1 to 2 dB. No frame was lost or left unsaved in the runs whose reports were read in full, and the others kept all five promises.

| Room | Heads | Gain, dB | Degraded | Mixed streams | Recovery, s | Promises |
|---|---|--:|--:|--:|--:|---|
| 16 nodes, 5 talkers | 2 | 12.7 | 2.4% | 0 | 0.5 | kept |
| 14 nodes with two microphones, 4 talkers; first faults at 11.5 s, about when `auto` leaves the pair | auto | 6.6 | 9.1% | 1 | 1.9 | kept |
| | b0bde145 | 7.9 | 6.9% | 2 | 2.6 | kept |
| 26 nodes, 12 talkers | 2 | 6.7 | 11.5% | 7 | 1.8 | kept |
| | each | 7.7 | 7.8% | 5 | 2.8 | **59 misses in 1,318** |
| | b0bde145 | 10.3 | 5.1% | 2 | 1.1 | kept |
| The same with no faults | 2 | 13.0 | 1.0% | 2 | | kept |

The room of twelve is worse than before with both designs. Of its 59 misses, 57 are of identity and none of the filter: a stream had the wrong talker, as in [A7](bugs/A7-the-1-db-promise-is-missed.md).
The pair also peaked at 4,877 kbps there, against 3,505 before. One room cannot tell a regression from luck, so [H102](bugs/H102-a-stand-in-head-made-a-stranger.md) has paired rooms.
That room has `seed = 7770004`, `at_once = 4`, `rt60_s = 0.3` and `size_m = [12, 9, 3]`, the development voices, and its faults at 9, 14, 19 and 25 s.

## What held

| Tried | Result |
|---|---|
| The explorer: 60 schedules with two heads from seed 7710000, 40 with `auto` from 7720000, 30 with `each` from 7730000; with two heads, 12 lasting ones and 10 splits | No broken promise |
| 60 schedules with 11 nodes and 4 senders | None |
| 30 with 14 nodes and 4 senders, whose spares may sleep for a second as in a large room | None |
| 150 schedules that kill, pause or cut off one head or both, also one way and around the switch of design, with 1 to 14 nodes and stubbed heads | None in the 134 with two nodes or more. The 16 rooms of one node fail the explorer's test of recovery. So did both that were tried at b0bde145. |
| Three mutes in a room of 44 nodes, 11 of them asleep for a second | All confirm within 0.14 s, or 0.4 s after a cut-off gateway is back. None holds sound from half a second after the mute. |
| An erasure in that room, from the archive | The first node has erased after 0.65 s, and the last after 2 s |
| A revoked node whose datagrams had been taking the native way | Refused at once, both ways |
| A frame from a node that is not the named partner; replayed, cut and flipped datagrams | By the code and the existing tests, refused |
| The filter at scales from 1e-7 to 2^31; with spells of silence, DC, full scale, tones, NaN, infinity and steps of 80 dB, on one microphone or all: 44 cases | Within 0.1 dB of b0bde145 afterwards, and no model overflowed. As then, NaN on every microphone comes out as NaN, and a start 80 dB too loud still costs all the gain 8 s later. |
| `separate` on 13 odd inputs: faint, loud, clipped, railed, NaN, copies, too short | A finite result or a clear error, but for Q502 |
| 25 kernels called 500 times each and 3,000 times with wrong arguments; the codec; 200,000 datagrams, three in four of them bad | No growth in references, blocks or resident memory |

The AVX2 build, with `-O1 -fsanitize=address,undefined,float-cast-overflow` and `PYTHONMALLOC=malloc`, reported nothing on these:

- 270 tests of the native modules, the link's and the relay's among them.
- A room of four nodes with two microphones each, two heads and the clear signal, for 10 s. It kept its promises.
- 2,500 odd blocks to encode, and 30,000 whole, cut, changed and random ones to decode. On 1,200 of those, numpy refused the same ones.
- Random and odd sketches through the tracker, and 70 rearrangements of a filter among 1 to 65 channels and 1 to 33 talkers.

## Not tried

Real processes, and so the driver's skipped reads and the way of a new roster to a sleeping spare. The AVX-512 and NEON builds under the sanitisers.
The second look was only read, and the steady gateway met only the faults above.
