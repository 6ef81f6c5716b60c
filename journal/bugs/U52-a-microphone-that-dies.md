# U52: A microphone that dies in mid-speech takes two seconds of its talker with it

State: partly fixed

Found by: not recorded.

**How it showed.** In a room of 14, a reference's microphone gave only faint hiss from the middle of a sentence on. Its talker's stream was silent for 2 s, and 25 frames missed the promise of 1 dB.
With digital silence the stream stayed on that node for 2.3 s, and 18 frames missed it.

**Cause.** A head estimates the voice as its reference hears it. Only the coordinator changes the reference, by sketches that come in batches and are judged twice a second. `Health` takes 1.5 s to call a node silent, and 10 s if it hisses.

**Fix.** A head leaves a reference out of its filter as soon as a block is digital silence, or 12 dB under any that it has had from it, beyond the room's own fall. If the other microphones say that the talker is speaking, it sends the
next member's signal, degraded, until the turn is over or the reference has changed. A microphone that comes back was only gated, and may then fall so far again.

**Open:** the coordinator still takes about 2 s. Those are silent if the group has no second node, or if the head has heard under 2 s of a microphone that then hisses. A frame that the radio loses meanwhile falls back on the dead one.
An attempt failed: `Health` called a node deaf by the same fall in its sketches. That made the wait 1.2 s, and it cannot tell a desk or a noise gate from a death, since it does not know who is speaking.

**Test.** `tests/node/test_head.py::test_a_talker_whose_reference_dies_in_mid_speech_goes_on_from_the_next_microphone`, and the one after it.
The expected failure is `tests/node/test_coordinator.py::test_a_reference_whose_microphone_dies_in_mid_speech_is_replaced_at_once`.

**Cost.** A microphone whose gate closes to digital silence in its own talker's speech has degraded frames there. In 11 rooms with sound microphones, no reference was taken for dead.
