# ED2: A phone that was carried out put what it heard there into the meeting

State: partly fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** Another room's conversation was in the streams for 6 and 20 seconds.

**Cause.** Common sound was asked for only to place a device.

**Fix.** A device is left out after one segment of lively sound that no other has heard, until it shares sound again. What it heard meanwhile is never given.
In four simulated rooms of 3 to 8 microphones, a device's clearest match in a segment was never under 28, and that of a device in another room never over 15. The limit is 18.

Devices that share sound form a party, and a lively party is left out if more devices have heard none of it. Only sound shared with a device that stayed brings one back.
In five simulated rooms of 5 to 12 microphones, up to 18 m long, none of 140 segments left anybody out wrongly.

**Cost.** A phone that rustles in a silent room is out until the next common sound. If most phones leave together, they are taken for the room, and those that stay may be left out. A tester saw that lose the meeting, with three of five gone.

**What is left.** Up to about 2 s pass before the bridge can know. When half of the phones leave, the sound does not say which half. A phone that comes back into reach of the Wi-Fi brings its last 6 s unchecked.

**Test.** `tests/bridge/test_mishaps.py`. Two of four have a strict expected failure there.

**Rerun.** No second had the voice from outside, and the phone was out within 2 s. One second of 45 was missing, when another phone was too late on the busy machine.
