# U52: A microphone that dies in mid-speech takes two seconds of its talker with it

State: partly fixed

Found by: not recorded.

**How it showed.** In a room of 14, a reference's microphone gave only faint hiss from the middle of a sentence on. Its talker's stream was silent for 2 s, and 25 frames missed the promise of 1 dB.
With digital silence the stream stayed on that node for 2.3 s, and 18 frames missed it.

**Cause.** A head estimates the voice as its reference hears it. Only the coordinator changes the reference, by sketches that come in batches and are judged twice a second. `Health` takes 1.5 s to call a node silent, and 10 s if it hisses.

**Fix.** A head leaves a reference out of its filter as soon as a block is digital silence, or 12 dB under any that it has had from it, beyond the room's own fall. If the other microphones say that the talker is speaking, it sends the
next member's signal, degraded, until the turn is over or the reference has changed. A microphone that comes back was only gated, and may then fall so far again.

The head also reports it (`DeadReference`), and the coordinator then leaves that node out for 12 s. These rooms had 12 nodes and two talkers, for 24 s of LibriSpeech on virtual time.
A talker's best microphone turned to hiss in mid-turn. Each room was run with the reports dropped, and with them delivered:

| Seed | Frames on a dead reference | Degraded | `gain_db` |
|---|--:|--:|--:|
| 52001 | 28 → 3 | 9.3 → 4.3% | 9.0 → 12.6 |
| 52003 | 74 → 3 | 20.7 → 1.5% | 5.3 → 10.5 |
| 52004 | 35 → 3 | 11.3 → 4.0% | 6.3 → 8.6 |
| 52005 | 53 → 3 | 13.6 → 4.0% | -6.1 → 0.4 |
| 52006 | 32 → 3 | 8.7 → 1.5% | 10.7 → 11.9 |
| 52001, digital silence | 28 → 3 | 9.3 → 4.1% | 12.2 → 12.6 |
| 52001, silent for 0.3 s only | 5 → 3 | 3.5 → 3.5% | 12.4 → 13.1 |

No run with the reports broke a promise. With a noise gate on every microphone (52001 and 52002: open 10 dB above the floor, held for 100 ms, and digital silence when shut) nothing was reported.
Those two rooms broke `order_jump` twice and once, with or without the reports. That was not traced. Real processes and large rooms were not measured.

Speech is also [owed](../owed-speech.md) if its stream's reference did not hear it well and has since been replaced. It is then fetched from the next microphone, into a nameless stream.
Where a reference died 1.5 s into a first turn of 8 s, the export had 87% of it, and now has 98% (`tests/gateway/test_remarks.py`).

**Open:** the talker's own stream still has that silence. A head cannot tell if it hears no second node, or if it has heard under 2 s of a microphone that then hisses. The coordinator then still takes about 2 s, which are silent.
A frame that the radio loses before the change falls back on the dead one.
An attempt failed: `Health` called a node deaf by the same fall in its sketches. That made the wait 1.2 s, and it cannot tell a desk or a noise gate from a death, since it does not know who is speaking.

**Test.** `tests/node/test_head.py::test_a_talker_whose_reference_dies_in_mid_speech_goes_on_from_the_next_microphone`, and the one after it.
`tests/node/test_coordinator.py::test_a_reference_that_its_head_reports_dead_is_replaced_at_once`.
The expected failure is `tests/node/test_coordinator.py::test_a_reference_whose_microphone_dies_in_mid_speech_is_replaced_at_once`, which has no head.

**Cost.** A microphone whose gate closes to digital silence in its own talker's speech has degraded frames there, and is not used for 12 s. Older nodes ignore the new message. In 11 rooms with sound microphones, no reference was taken for dead.
