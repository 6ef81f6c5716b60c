# ND12: A mixing desk hides that the other microphones were not listening

State: open

Found by: a tester of [the farewell](../breaking-the-farewell.md).

**How it showed.** On real processes, five microphones restarted while the Wi-Fi was down, beside a wired node that carried only the lectern. The 18 s of speech until it was back were in no file, and the export was `whole`. That breaks P164.
So it was with a farewell and with a kill, and at 8fe20517.

**Cause.** The sound was never recorded, by design. A node that boots does not listen until a gateway says so (P64), since the room may have been muted or closed meanwhile.
The mistake is the word `whole`. A time is a gap only if no microphone has it, and the desk has: its silence goes into the room track.

On virtual time, with a lecture, an outage of 12 s and a question in it, one run each:

| Story | Listening in the outage | The question |
|---|---|---|
| Five are cut off | All six | Is fetched afterwards, from three of the five |
| All six are cut off, and reboot | None | Is lost, and 17 s are noted as a gap |
| Five are cut off, and reboot | The desk | Is lost. All 63 frames of the room track are the desk's, and no gap is noted. |

The lab's desk also hears the floor, which hid the loss at first. The test silences it after the lecture.

**Fix.** None yet, and none was tried. A booted node must not listen by itself: that would record a room whose mute it has missed.
The export should keep the desk's sound, name that time as a gap, and not be `whole`. The proposed rule notes a time as unheard once so many of the meeting's microphones have denied it that the rest are no quorum (`gateway/attendance.py`).
That would also mark meetings that went on well with the few microphones that were left, so it must say what a farewell and a mark as off count for. It could not be tested in the time that was left.

**Test.** `tests/gateway/test_booting_in_an_outage.py`. Its case `all but the desk` is an expected failure, and passes if the reboots are left out.
