# O311: A talker for whom no node is left has no stream

State: open

Found by: [the explorer](../explorer.md), with lasting seed 810041.

**How it showed.** One node was alone for 50 s, with the gateway off, and the scripted tracker gave it three talkers. Two of them left in that time, and are in no stream of their own.

**Cause.** Groups are disjoint. The first talker had the only node, and the others' groups were empty in every plan. Such a group has no stream, and no node remembers it for the gateway.
It is not the rule that two nodes must tell of a stream: with that taken out, the seed fails in the same way.

**Open:** no fix is possible that would give a listener more sound. The first talker's stream has that node's signal for the whole time. One microphone cannot be separated, so a second stream could only repeat it.

**Measured.** In a simulated room of three talkers, all but one or two of six nodes were killed for 14 s, in which each spoke for 3 s. The export lacked none of it. So what is lost is the name, and no sound.

**Test.** The expected failure is `tests/gateway/test_owed_sound.py::test_each_talker_has_a_stream_though_there_are_more_talkers_than_nodes`.

**Cost.** None.
