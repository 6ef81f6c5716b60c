# X21: Speech is lost if every node reboots in a jam

State: open

**How it showed.** In [the check of seed 850003](../promise-checks.md), all 12 nodes rebooted 1 s into a jam of 791 kbps that lasted 12 s. The gateway stayed up. All three streams ended, and the next began 8.1 s later.
Two talkers' speech, 7.5 s in all, is in no stream, though living nodes recorded it.

**Cause.** Read from the plans and the source, and not played again. The new coordinator inherited the groups, and ended them 3.0 s later: `Handover.adopt` does that when no node has a track's snapshot, as at 0b20f5c.
In a jam nodes mostly send no sketches, so nobody was found until it was over. A new stream goes back only to its birth, and nothing owes the sound before that.

**Fix.** Nothing has been tried. Next: an orphan's 3 s count only while sketches come, so that its stream goes on in fallbacks until the room can find talkers again.

**Test.** `tests/gateway/test_owed_sound.py::test_speech_is_not_lost_while_no_talker_can_be_found_after_every_node_has_rebooted` (an expected failure). It makes the tracker deaf, and does not play the jam.

**Cost.** None yet.
