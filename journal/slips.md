*Current, but a slip now cuts its recording in two, and [the timeline](folders.md) finds those over 0.1 s. Commit f312ac6 has its script in `benchmarks/`.*

# Devices that drop samples

`micmesh separate` fitted each device a start and a drift. A phone that drops a block is then out of step from there on, by 50
to 190 ms in our trials, and nothing said so.

The obvious test is a jump in the delay between two devices. But a change of talker moves that delay by up to twice their
distance, so it could find only the largest slips. Instead each second's cross-spectrum is matched against a running template,
which holds all the paths of the sources heard lately. A slip moves every pair of one device by the same lag. A short lag counts
only while the other pairs still match, which shows that the source is a known one. The gap is filled with silence, and
the files are aligned again.

`benchmarks/slips.py` drops three blocks of 4 to 200 ms from a third of the devices. On four rooms with restless talkers, asking
for a clear match in three seconds running found 8 of 27, and looser thresholds found 23 with 8 false ones. Summing
the evidence for each lag (CUSUM), on those rooms and one more, found 26 of 30 with 1 false. A band up to 1.5 kHz, which we
expected to bear movement better, found no more and gave more false ones.

On 24 fresh rooms (seeds 12 to 35, e45e244):

| | Slips found to 0.5 ms and 5 s | Devices back within 1 ms | False slips, in sound devices |
|---|---|---|---|
| 3 to 12 devices, talkers who sit still | 68 of 72 | 20 of 24 | 3 in 130 |
| 3 to 12 devices, restless talkers | 38 of 48 | 10 of 16 | 2 in 94 |
| 2 devices | 4 of 12 | 0 of 4 | 0 in 12 |

So it mends most slips, misses some without a word, and now and then makes one. Two devices have no other pair to vouch for
the source, so only drops over 50 ms are looked for. Slips over half a second are not found.

One whole run: five AAC memos at 96 kbps that started up to 62 s apart, one of which dropped 85 ms. The starts were found to 0.4 ms and the
slip to 0.3 ms, and the two talkers gained 3.6 and 4.3 dB. From one multichannel file of the same room they gained 7.4 and 7.5.
We have not told the codec's share of that difference from the alignment's.
