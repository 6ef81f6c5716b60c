# ED2: A phone that was carried out put what it heard there into the meeting

State: partly fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** Another room's conversation was in the streams for 6 and 20 seconds.

**Cause.** Common sound was asked for only to place a device.

**Fix.** A device is left out after one segment of lively sound that no other has heard, until it shares sound again. What it heard meanwhile is never given.
In four simulated rooms of 3 to 8 microphones, a device's clearest match in a segment was never under 28, and that of a device in another room never over 15. The limit is 18.

**A fix that failed.** Leaving out the smaller of two parties that share no sound mended two phones of five. But with three of five gone, a tester lost all 33 later seconds of the meeting (GP2), so it was undone.

**The second fix.** A pair's echoes stay the same only while it lies where it lay. When two parties hear different talk, one whose echoes match those of before has stayed, and the other is left out until it hears the room again (`bridge/whereabouts.py`).
In six simulated rooms a pair matched its own past in 43 to 100% of seconds, and another room's in none of 1,680.
Two guesses at why a test's other room matched were wrong. Its echoes are short, so chance had to be measured near the peak.

**Cost.** A phone that rustles in a silent room is out until the next common sound.

**Withholding.** What a phone gave before the bridge could know is now withheld afterwards if it may be speech, and for a party all since the phones were last together. Two phones that hear different talk are both saved and withheld. [The decision](../unproved-sound.md) has the rules.

**What is left.** Live clients have had that sound. Up to about 2 s pass before the bridge can know, and for a party, until somebody speaks in the room. A room of two phones cannot tell which has left.
Sound alone cannot settle those with certainty. A phone that alone hears speech gives the same samples whether that is a remark beside it on the table or a voice in the corridor, and a frame is due in 250 ms. With two phones, either history fits both.
But 2 s is no bound: it comes from comparing whole seconds. Shorter segments would decide sooner and err more often, and a phone's motion sensor would show it lifted before it reached the door. Neither was tried.

**Test.** `tests/bridge/test_mishaps.py`, with a strict expected failure for the first seconds, and `test_absent_phones.py`.
Withholding also takes the backlog of phones that stayed, if too few come back to show that. It was served before, and the cases `served` of `tests/phones/test_backlogs.py` are strict expected failures for it.

**Rerun.** No second had the voice from outside, and the phone was out within 2 s. One second of 45 was missing, when another phone was too late on the busy machine.
With three of five carried out together, those three were out in 2 s, two seconds had their voice, and none of the meeting's later speech was missing.

At 172e52c4 the tester's script, made to send a sender's answers, still showed the other room's voice in two seconds.
