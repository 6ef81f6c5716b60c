# N330: After a takeover, the last frames wait the longer for `saved` the older the meeting is

State: fixed

Found by: the independent check of the promises, on seed 880002.

**How it showed.** With real processes and a wiped gateway, they waited 1.4 s in a room that was 20 s old, and 7.7 s at five minutes. On overloaded cores 26 live frames had no `saved` after 47 s, when the run ended, and its export lacked them.

**Cause.** By reading: rescue waited for a term's first survey, which fetches every copy of the last five minutes, one after another.

**Fix.** A survey first lists the labels. If its reading then takes over 1 s, the gateway takes offers as it does while the archive is away, and saves what the labels show to be lacking.
No keeper is told that the archive has a frame until the copies have been read. The listing still grows with the meeting, up to 20 pages.
The first case was played again, once, with real processes on three shared cores: the frames waited at most 1.6 s in a room of 20 s, 1.7 s at 150 s and 2.7 s at five minutes. The case with busy loops was not.

**Test.** `tests/archive/test_sick_servers.py::test_a_new_gateway_reads_no_more_before_it_rescues_in_an_old_meeting_than_in_a_young_one`, and
`tests/gateway/test_failover.py::test_a_predecessors_last_frames_are_saved_while_the_archive_is_still_being_surveyed`.

**Cost.** Each recent page is listed once more at a takeover, and after a slow survey keepers offer their frames twice.
