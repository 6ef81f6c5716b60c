# KN37: Phones can be out of step, and one early phone got all the others left out

State: partly fixed

Found by: their developer ([bridge.md](../bridge.md)), and a reader of the promises.

Also: WK7, WK40

**How it showed.** With one phone 10 ms late and three 160 ms late, the three were left out. And a delay that all phones share is not seen: their frames are dated late by it, with no mark,
and they are out of step with another machine's nodes.

**Cause.** Lateness was judged from the promptest device. The bridge dates sound by its arrival, and sound shows only how devices differ.

**Fix.** Among three or more devices, lateness is judged from the second promptest, since one alone separates nobody.

**Marking.** A frame now has `date_unproved` unless its microphone's delay was given, by `--phone-delay-ms` for phones. So no late frame is unmarked. [The decision](../unproved-sound.md) has the figures.

**Open:** the shared delay cannot be heard, as [G10](G10-missed-card-delays.md) shows; it needs a chirp, which was not built.
A phone that drops samples can spoil a frame, and mild noise suppression is not noticed. Nothing new was tried for those. The browsers' own breaches were [the benchmark's](KN38-the-browsers-benchmark-misjudged-its-frames.md).

**Cost.** Such a room now has all its phones, late, where it had one, on time.

**Test.** `tests/bridge/test_bridge.py::test_one_device_whose_sound_comes_far_sooner_gets_no_other_left_out`. The expected failure is `tests/bridge/test_shared_delay.py`.

**Later.** Samples that are dropped in an outage, with no stall of 0.3 s to show it, misdate its backlog. With 2 s dropped by every phone, one second was dated 0.6 s late, and six were not found within a second of their time. Nothing was tried.
