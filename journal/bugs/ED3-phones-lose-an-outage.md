# ED3: Speech in an outage of the phones' Wi-Fi is lost

State: partly fixed

Found by: a tester of phones and files, at 7da82d50

**How it showed.** With nothing passing for 6 s, 5 s of speech were in no stream. With the bridge killed once, 7 and 8 s were.

**Cause.** A device kept one second, and the bridge asked for no more. A node also denied any sound that was over 5 s late, which is final.

**Fix.** A device keeps two minutes, and an order names the samples from a time of listening. The bridge tells each node what may still come. [The decision](../phones-backlog.md) has the rules, the costs and three failures.

**Later.** The bridge serves every span of listening in turn, so what lies between two mutes is kept. A new bridge asks for the room's last span even if that has ended, and places devices by their backlogs.

**Stalls.** A device gave up its backlog at any stall of 0.3 s. It now does so only if its count has not made the stall up by its next report, to within 0.2 s. A stall with no lost sample is no different from an outage.
A first version reported as soon as it was within 0.1 s, and the property test caught 30 ms of a mute being sent.

**Stalls that lose samples.** A device gave up its backlog, since the bridge would have misdated all that came before. Its count now skips the lost time, so every sample keeps its date. A backlog that no other phone bears out is saved and withheld, where it was dropped. [The decision](../unproved-sound.md) has the options.

**What is left.** A page that reloads loses its backlog, as does a phone that never comes back: that sound was only in its memory. To store it on the phone would leave a meeting's sound where no erasure reaches, unless it were sealed with a key that only the host keeps. That is possible, and not built. A phone that was joining has none. The export then [says so](UC7-a-hosts-restart-lost-its-devices-speech.md).
`test_nor_does_a_reload` is a strict expected failure.
About 0.4 s are left out on either side of a mute that a device missed.

**Test.** `tests/phones/test_outage.py`, `test_backlogs.py`, `test_twins.py`, and `tests/node/test_owed_by_a_bridge.py`.

**Rerun.** The script threw away a sender's answers to orders, which now carry all sound, so a copy sends them. Seconds of speech that were in no stream, of 45:

| Fault | Missing |
|---|--:|
| 6 s outage | 0, 0, and 1 from before the outage, in three rooms |
| Bridge killed | 0, 1 and 0. That one lay in open streams with no lost frame, and was not traced |
| None | 0 |
| 30 s outage; 19 s before anybody had a stream | 0; 0 |
| 25 s, in which the meeting closes | 0 before the close |
| 25 s, with two mutes in it | 0 in the outage, away from the mutes |
| 20 s, in which the bridge is killed and the meeting closes | 1, not traced |
| 25 s, with a whole mute in it | The mute, and the second of the unmute |
