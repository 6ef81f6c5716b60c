# ED2: A phone that was carried out put what it heard there into the meeting

State: partly fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** Another room's conversation was in the streams for 6 and 20 seconds.

**Cause.** Common sound was asked for only to place a device.

**Fix.** A device is left out after one segment of lively sound that no other has heard, until it shares sound again. What it heard meanwhile is never given.
In four simulated rooms of 3 to 8 microphones, a device's clearest match in a segment was never under 28, and that of a device in another room never over 15. The limit is 18.

**A fix that failed.** Leaving out the smaller of two parties that share no sound mended two phones of five. But with three of five gone, a tester lost all 33 later seconds of the meeting (GP2), so it was undone.
The sound alone does not say which party has left. Whose paths have changed might.

**Cost.** A phone that rustles in a silent room is out until the next common sound.

**What is left.** Up to about 2 s pass before the bridge can know. Phones that leave together bear each other out. A phone that comes back into reach of the Wi-Fi brings its last 6 s unchecked.

**Test.** `tests/bridge/test_mishaps.py`, with a strict expected failure for two phones, and `test_absent_phones.py`.

**Rerun.** No second had the voice from outside, and the phone was out within 2 s. One second of 45 was missing, when another phone was too late on the busy machine.
