# WK1: Sound from after a missed mute stays if its gateway dies first

State: fixed

Also: KN8, WK10

Found by: a reader of the journal and the documents, and then shown on real processes

**How it showed.** 210 frames stayed in the archive. Nobody is served them, but they wait for a person, who can keep them.

**Cause.** Only a take's own gateway erases for a stop, since only it knows whether another proxy showed the room as listening.

**Fix.** Each start of a proxy notes in a meeting that it has shown it as listening. If only the stop's own giver has, a successor whose clock is in step erases its predecessor's take, as it would its own.

**What still waits for a person.** The 0.2 s after the stop, by which the two clocks may differ. And all of it if the clocks are not in step, as after a power cut, or if another proxy (or an earlier start of this one) has shown the meeting:
that one may have been given an unmute which only the dead gateway had. Destroying such sound would be a guess.

Nodes still erase only once a proxy has spoken (WK10), and a mute that arrives after its own unmute still breaks the streams, for about 0.5 s (KN8; [AC4](AC4-a-late-mute-undoes-an-unmute.md)). Both cost only time: nobody is served muted sound meanwhile.

**Cost.** One note for each meeting and start of a proxy.

**Test.** `tests/life/test_told.py::test_a_missed_mute_is_erased_though_its_gateway_has_died`.
`tests/life/test_told_again.py::test_a_successor_erases_nothing_for_a_missed_mute_if_another_proxy_showed_the_room_listening` holds the other side.
