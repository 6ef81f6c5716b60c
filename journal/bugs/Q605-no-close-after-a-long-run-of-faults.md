# Q605: After a long run of faults, no client was told that the lab's room had closed

State: partly fixed

Found by: `python -m audit --moves --rooms 1 --seconds 720 --seed 460001`, in all four of its runs on starved cores. The last two had one core.

**How it showed.** The steady client had the last `end` and `saved` 0.5 s after the sound stopped. No client's connection was closed in the 15 s until the run ended. Only a lab's room closes, and no saved frame was lost.

**Cause.** The gateway had not finished. It began to lead 73 s before the end, and a new term must first read every copy of the archive's last 20 pages.
That survey took 1 s on the run's disks with a core to itself, but 3 to 6 s a page in the starved room. Meanwhile the gateway copies whatever keepers offer, which takes more of the same core.
Frames that earlier gateways stored without their `saved` get it only after the survey. So the room did have more to say, and a close would have been wrong.

**A wrong guess, which found another wait.** We suspected the feed, which searched the archive for a client's missing `saved` before it closed. In the audit it never got so far.
But with a server that is silent or stuck, that search had no end. A client that has every frame is now closed after 5 s in which the search finds nothing.

**Open:** the last fix that was tried put the survey before the reading back of new pages. The audit's last gateway still did not end its survey, so the commit after "Put a term's first survey before reading back" reverts it.
A starved gateway can thus take over a minute to say `saved` for its predecessors' last frames.

**Test.** `tests/gateway/test_closing.py` has the feed's wait. What is open has none: only that audit shows it, since virtual time charges nothing for reading.

## After 0.4

The survey reads the newest page first, but kept the unsaved frames that it found until its end. They are now saved as each page is read. With the survey's end withheld, such frames had no `saved` before, and have it within 6 s now
(`tests/gateway/test_second_copy.py::test_a_successor_saves_what_was_stored_early_without_waiting_for_the_end_of_its_survey`).
A lab's room still closes only after the survey, as it must. Seed 460001 was not played again.

Starved rooms of seed 583001 did not close within the lab's 15 s either. The test after that one shows it, as an expected failure.

## A room whose gateway and nodes had all been wiped

One room of [seed 581005](../promise-checks.md#seeds-581003-to-581005) never closed, and four streams got no `end`. Two archive servers had restarted, and the third had died. Its record is gone, but those faults did the same in 4 of 12 stubbed rooms.

**Cause.** It was not the survey. Only the archive then knows of the open streams, and the silent server may have their ends. So the gateway waits for it until 25 s after the last rescue, and says nothing meanwhile. The lab gives up after 10 s with no event.

**Fix.** Once a room has closed for good, its gateway waits for no silent server, as its feeds already did not. It does what it would have done after the 25 s. Those four rooms now close within 2.4 s.
The test is `tests/gateway/test_closing.py::test_a_room_that_has_closed_waits_for_no_silent_server_to_end_its_wiped_gateways_streams`.

That seed's other unclosed room was starved, and had all its servers. It may be the survey's, and was not reproduced.

## Closing on labels alone

That was tried for the survey: the room closed once the keepers had nothing that the archive's labels lack. With a survey that was slowed to 8 s a page, it closed after 6.8 s and not 38.6.
But with eight segments rotten on every server, it then closed while the archive lacked 57 of 622 saved frames, which keepers still had. Today it lacks none. So it was not kept. The room does close, to a client that waits.
