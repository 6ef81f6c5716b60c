# RL1: A remark that is made under a louder voice puts that voice under its person's name

State: partly fixed

Found by: its developer, in a real day of 40 rooms at e3442674 (seeds from 960000).

**How it showed.** Those rooms had 31 wrong links. f19b7a90, which links no remark, had 8 in 29 other rooms and 1 in 24.

**Cause.** [A remark](../one-reconciler.md) is one bare microphone, and is linked to the talker at its track. When somebody else speaks at the same time, that microphone can hear the other best.
Two rooms were traced, with 12 links of remarks. All five wrong ones were made while two people spoke. In four of those the linked person did speak, but most of the sound was the other's. In the fifth they did not.
Three of the other seven were also made while two spoke, and none of the rest was wrong.

| Option | Outcome |
|---|---|
| Link no remark that overlaps another talker | Those two rooms would each list four more talkers after two minutes. That only moves the fault. |
| Fetch no such remark | It loses true interjections from the transcript. |
| The tracker says what share of the best node's power each detection explains, and a remark is linked only if that is most of it | **Chosen.** |

**Fix.** [The decision](../remarks-under-a-voice.md) has the figures. In ten rooms, 4 of 40 remarks were linked wrongly, where 9 had been. The day of 40 rooms was not played again.

**Cost.** Seven more of those 40 stay nameless, and each is listed as a talker.

**What is left.** The share is an estimate, and a remark's windows count alike however loud they are.

**Test.** `tests/gateway/test_attribution.py` and `tests/dsp/test_dominance.py`. The first has an expected failure for a newcomer whose first words overlap a neighbour's last.
