# N330: After a takeover, the last frames wait the longer for `saved` the older the meeting is

State: open

Found by: the independent check of the promises, on seed 880002.

**How it showed.** With real processes and a wiped gateway, they waited 1.4 s in a room that was 20 s old, and 7.7 s at five minutes. On overloaded cores 26 live frames had no `saved` after 47 s, when the run ended, and its export lacked them.

**Cause.** By reading: rescue waits for a term's first survey, which fetches every copy of the last five minutes, one after another.

**Fix.** None has been tried. A fix is left to try: fetch a page's copies side by side, or rescue at once what the labels show to be lacking.

**Test.** The expected failure is `tests/archive/test_sick_servers.py::test_a_new_gateway_reads_no_more_before_it_rescues_in_an_old_meeting_than_in_a_young_one`.

**Cost.** None so far.
