# TK4: One talker's file had another's turn

State: partly fixed

Found by: a tester of the core, on real processes.

**How it showed.** A meeting was opened 0.5 s after a close. The second talker's stream went back to the opening, and her file had all of the first one's turn. Likewise, speech in a radio dropout was in every talker's file.

**Cause.** The coordinator waited 3 s for the last meeting's tracks, and dated back whoever it found in the 2 s after that. Sound that no head has judged passes every gate.

**Fix.** A closed meeting's groups end at once, and only those who are speaking then go back to the opening. An export leaves unjudged sound out of a talker's file if a nearer microphone has it ([the decision](../speech-once.md)).
It also takes an interrupted talker out of a nameless remark's file. In seven rooms, 3.1% of speech then came twice, in place of 5.8%.

**Open.** Where microphones are about as near, or two people speak, an outage's speech is still in several files. A nameless interjection's file still has a little of the talker whom it interrupts, and its stream has all.

**Test.** `tests/gateway/test_quick_opening.py` and `tests/archive/test_speech_once.py`, which has the expected failure. The find's script held, once.
