# H2, A12: A talker was recognised, and nobody was told

State: partly fixed

Found by: the review of 0b20f5c, in its part on talkers, and in its check of the promises.

**How it showed.** Of 42 links, 19 were told 3 to 23 s late, and 5 never. In the audits, talkers had streams that no link joined.

**Cause.** Links travel in plans, and only a change of the groups made a plan.

**Fix.** A new link makes a plan.

**Open:** a talker whom the coordinator does not recognise still has unlinked streams, which is [F4](F4-one-voice-becomes-two-people.md). And a stream that began in the gateway's
absence is never linked if every node reboots before the gateway has heard its voiceprint, though its sound is fetched.

A voiceprint was made from such sound, and that failed. For eight talkers in two simulated rooms, the loudest 8 s of about 20 s of one microphone, as it is coded in a jam, were scored against each talker's filtered speech.
The right talker's log likelihood ratio was -3.5 to 2.0, and a link needs 3.9. With the loudest 3 s, a wrong talker came first for five of the eight. Nothing says when in that sound its talker spoke.
So the true turns were then given, which is the best that notes beside the audio could do. For 14 talkers in four of the audit's rooms, 4 to 7 s of their best microphone, coded as in a jam, were scored against their own clean sound there.
That failed too: the ratios were -2.7 to 3.4, and none would make a link. But the right talker came first each time, by 4.6 or more.

Then such notes were tried, and failed in two ways ([the figures](../fixes.md#the-fifth-batch)). With heads' own notes and the spool's finer coding, 20 of 43 talkers matched themselves well enough, and none of 272 other pairs.
A calibration that was fitted on coded sound made that 39, but joined two people. And built whole, with the calibration as it is, the notes took the unlinked changes of six rooms from 21 to 11, but `wrong_same_talker` from 4 to 8.
Of the 13 new links, the four that count as wrong each joined two streams of one microphone. But a fetched stream is a bare microphone, and those were mostly a neighbour's voice: three for 1 s, and one for 27 s. It was not kept: such a link puts that sound under the wrong talker.

A net that was [trained on filtered and coded sound](../speaker-net.md) was no better on filtered sound, and was not kept. It was not scored on such bare microphones.

**Test.** `tests/node/test_links.py::test_a_link_is_told_though_no_group_changes_afterwards`.
The expected failure is `tests/node/test_links.py::test_a_talker_who_began_in_an_outage_is_linked_though_the_nodes_reboot_before_it_is_over`.

**Cost.** One more epoch for each link.
