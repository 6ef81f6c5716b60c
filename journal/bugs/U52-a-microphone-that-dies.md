# U52: A microphone that dies in mid-speech takes two seconds of its talker with it

State: open

Found by: not recorded.

**How it showed.** In a room of 14, a reference's microphone gave only faint hiss from the middle of a sentence on. Its talker's stream was silent for 2 s, and 25 frames missed the promise of 1 dB.
With digital silence the stream stayed on that node for 2.3 s, and 18 frames missed it.

**Cause.** A head estimates the voice as its reference hears it. Only the coordinator changes the reference, by sketches that come in batches and are judged twice a second. `Health` takes 1.5 s to call a node silent, and 10 s if it hisses.

**Fix.** Built: `Health` called a node deaf as soon as its loudest moment was 12 dB under anything in its last ten seconds, beyond the room's own fall. That made the silence 1.2 s and the misses 17.
It was not kept: it mends under half, and by reading a desk's node, or a phone with a noise gate, falls in just that way at a pause. No rooms of those were run.
Left to try: the head, which has all its members' signals within 100 ms, could give no frame when only its reference has fallen so, and the gateway could then fall back on another node.

**Test.** The expected failure `tests/node/test_coordinator.py::test_a_reference_whose_microphone_dies_in_mid_speech_is_replaced_at_once`

**Cost.** None.
