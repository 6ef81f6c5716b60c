# C1, A5, K7: Readers dropped frames that came late at a takeover

State: partly fixed

Also: GS4

Found by: the review of 0b20f5c, in its parts on order and on the trial patches, and in its check of the promises.

**How it showed.** A client was a little behind when its gateway died. `Client.frames` and captions then lacked up to 30 s, with no `gap`.

**Cause.** The gateway holds a successor's frames for only 2 s, and a rescue can take longer. `Stitcher` had counted on past the missing frames,
and took them for repeats when they came.

**Fix.** We first tried the rule that nothing is sent before all that precedes it, or its `gap`. It proved wrong. With a short limit it called
saved frames `damaged`. With none, a client that lacked one frame had no live sound while the archive was away (K7).
So the gateway's 2 s stay, and the stitcher never counts past a frame that may yet come. The successor goes on under its own id, and the late frames
finish the old stream. `micmesh listen` has one output, so it waits, for a time that grows with what is missing.
Frames that wait at the gateway are now checked for erasure again before they leave.
A new gateway's backlog at first used up that wait in a moment, and had the stitcher end the late stream. Both now go by `emitted_at`.

`Client.frames` also holds that one talker for up to 10 s, so that they keep their id, as [docs/reference/client.md](../../docs/reference/client.md) had promised.
An `end` of the talker's last stream ends that wait. At first it did not after a second takeover, and up to 10 s were withheld until the room's next frame.

**What is left.** After 10 s the id still changes, though no frame is dropped. No reader can do without some limit: one id in order needs the earlier frames first, and if the archive
is away or they are destroyed, the talker would be withheld without end. The expected failure is `tests/client/test_takeovers.py::test_a_talker_keeps_their_id_however_late_the_earlier_frames_come`.

**Test.** `tests/client/test_takeovers.py::test_frames_that_keepers_offer_only_after_a_takeovers_first_ones_are_not_dropped`
and `::test_a_talker_keeps_their_id_through_a_takeover_whose_earlier_frames_come_late`,
`tests/test_stitching.py::test_each_moment_is_given_once_however_a_talkers_streams_overlap_and_arrive`, and for K7
`tests/gateway/test_saying_what_one_has.py::test_a_client_that_is_one_frame_behind_at_a_takeover_stays_live_while_the_archive_is_away`.

**Cost.** At such a takeover `Client.frames` gives that talker up to 10 s late. In 11 rooms of the stubbed audit, with clients that mostly came and went, that was 13 of the 585 takeovers
that they saw. Captions and outputs do not wait.

## After 0.4

Waiting without limit was built, and taken out again. A tester let the leader lose its cable 0.7 s before it died, with the archive away. `Client.events` was live at once, and `Client.frames` gave nothing for the whole outage, and held it all in memory (GS4).
That breaks P48, and is worse than a new id.

No reader can close this. Let the earlier frames be on machines that are cut off for any length of time. Under one id it must then withhold the successor (P48), or give it first and the earlier frames out of order, or drop those (both P54).
A new id is the only answer that loses nothing. A gateway could make it rarer, by serving rescued frames before the archive has them. That was not tried.
