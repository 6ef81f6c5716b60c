# KN16: A room whose clock got ahead stays ahead

State: open

Found by: a tester of the operator's tools, with real processes, as [N449](N449-an-idle-room-never-caught-up.md), which changed only the documents.

**How it showed.** A gateway published sound while its machine's clock was ahead. With the clock mended, `captured_at` stays ahead by as much, and `clocks_disagree` says so.

**Cause.** The archive's pages, terms, epochs and a client's place are all ordered by date. A gateway that went back would date new speech over old, which is [SA3](SA3-new-speech-was-dated-over-old.md).

**No fix was built.** Waiting mends it, as the alarm's guide says: with the gateways off, true time catches up. To enforce that wait would lose all speech meanwhile, for a wrong date that may be years ahead.
A calendar that runs slow between meetings would mend small errors by itself. A new calendar needs a number in every page and id, and so a new stored format. Neither was tried.

**Test.** `tests/gateway/test_calendar.py::test_a_room_whose_clock_was_ahead_dates_sound_truly_once_that_is_mended` is an expected failure.

There has been no time for an attempt.
