# XK5: After a date that was ahead had been mended, the room's summary stayed that of the future

State: fixed

Found by: a tester of the core, on real processes

**How it showed.** An idle room's gateway started a day ahead, and was restarted with the right date. After two meetings, `archive list` named only the last page's streams.

**Cause.** Its empty plan lay in a page of the future, with a summary. The newest summary was taken for the room's, so each new gateway began from it too.

**Fix.** If the newest page lies ahead of the reader's date, the summary and the last pages before that date are read as well.

**Cost.** A reader whose own date is behind reads twice as many pages.

**Test.** `tests/archive/test_union.py::test_a_plan_that_a_wrong_date_left_in_the_future_hides_no_later_stream`
