# KN16: A room whose clock got ahead stays ahead

State: open

Found by: a tester of the operator's tools, with real processes, as [N449](N449-an-idle-room-never-caught-up.md), which changed only the documents.

**How it showed.** A gateway published sound while its machine's clock was ahead. With the clock mended, `captured_at` stays ahead by as much, and `clocks_disagree` says so.

**Cause.** The archive's pages, terms, epochs and a client's place are all ordered by date. A gateway that went back would date new speech over old, which is [SA3](SA3-new-speech-was-dated-over-old.md).

**Two attempts failed.** Each was played in a stubbed room whose gateway and nodes all reboot, for the 20 s after that.

| The gateway | Its clock was 600 s ahead, and is mended | Its clock was right, and boots 600 s behind |
|---|---|---|
| Goes on from the room's dates, as today | 311 frames, 600 s ahead | 311 frames, within 1 s of true |
| Takes its machine's date | 289 frames, true, but dated before earlier sound | 289 frames, 600 s behind and dated before earlier sound |
| Waits until its machine's date has nearly caught up | No frame | No frame |

**Why no rule can do better.** In both columns the gateway finds the same: stored dates that are 600 s ahead of its machine's. That stays so however long it waits, and a proxy on the same machine adds nothing.
So any date that is true in one column is false in the other. Refusing is the only answer that is never wrong, and it loses all speech for as long as the error, which for a machine with no clock battery is years.
Only a word from outside can settle it. An order to begin a new calendar would be one; it needs a number in every page and id, and was not built. Today that word is to leave the gateways off, as the alarm's guide says.

**Test.** `tests/gateway/test_calendar.py::test_a_room_whose_clock_was_ahead_dates_sound_truly_once_that_is_mended` is an expected failure.

**Since the room track,** a silent room that listens records too, so it also keeps the error. That was mended by a power cycle at f19b7a90 ([FS2](FS2-an-idle-rooms-wrong-date-stayed.md)). FS2's test in its old form is an expected failure.

**A second reader** found one gap in the proof. The two columns can differ: the kernel knows whether NTP has set its clock, and a clock that boots behind has not been set. That is a word from outside, which needs no person.
It would tell a gateway that the room's dates are wrong, but not let it go back, since pages, terms and epochs are ordered by date. So it needs the new calendar too.

The silent room is no easier. By reading, what holds its date is the sound on the nodes' disks, which is dated ahead and which no tracker has settled (`ClockWitnesses.least_behind_s`).
To ignore that would also ignore a first remark that a power cut left only there, and date new speech over it. So neither was changed.
