# Following a device that often slips

`separate` gave each piece a start and a drift, and cut it at the [slips](slips.md) that showed for some seconds running. A device that drops 3 ms every
1.6 s defeats that: its drift cannot be measured, and no lag lasts long enough. With two such devices of four, a quarter of the speech came out right ([ED7](bugs/ED7-small-drops.md), [ED8](bugs/ED8-false-gaps.md)).

Leaving them out was the first idea. It was not built, since two microphones cannot separate three talkers.

Instead a pair's pattern of paths is compared with that of a second earlier. Its 40 strongest paths count alike, so that one talker's direct path
does not match another's. A pair that clearly jumps in five glimpses of a minute is unsteady, and the fewest pieces that explain all such pairs are taken out of the alignment.
Viterbi's algorithm then gives each a lag for every 128 ms, against up to three steady ones. In 36 rooms with sound recorders, two thirds of them with restless talkers, none was taken for unsteady.

Other faults were tried once each, in one room of four devices and three talkers, with clocks up to 110 ppm off. A second is right if it is in its talker's file, in place, by 5 dB.

| Fault | Files | Seconds right, of 36 | Median match |
|---|--:|--:|--:|
| None | 3 | 36 | 19.3 dB |
| Two devices drop 3 blocks each | 3 | 36 | 18.5 dB |
| Two drop 15 blocks of 2 to 60 ms | 3 | 35 | 15.4 dB |
| One drops 300 blocks, and is left out with a line | 3 | 36 | 17.3 dB |
| All four drop 12 blocks | 4 | 27 | 11.5 dB |
| Two clocks wander by 1,000 ppm either way | 3 | 29 | 14.5 dB |

The last two are not mended. With no steady device, the others follow one that slips.

Two devices that ran 0.1% fast were put after the others, so that ratio is now tried too.

## Short files

Names cannot tell `mic1.wav` and `mic2.wav` from `part1.wav` and `part2.wav`. So every series that names suggest is joined for a trial, and only the seams stay that other devices' sound bears out ([ED6](bugs/ED6-split-files.md)).

## The tester's cases again

Joined WAVs, files of 3 s, files of 10 s, small drops, false gaps and a wrong rate were each tried in five fresh rooms (seeds 811 to 815, at 220ce3b6). All 30 runs gave three files for three talkers.
29 had over 90% of the seconds right. False gaps in room 811 had 35 of 39, where that room's other runs had 36 or 37. The scripts of FW1 and FW3 no longer showed those, once each.
