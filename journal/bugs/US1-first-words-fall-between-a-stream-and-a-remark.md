# US1: A talker's first word can be in no stream

State: open

Found by: a tester of a venue's day, on real processes

**How it showed.** The first 0.2 to 0.5 s of a person's first turn were only in `room.flac`, and the export was `whole`. "That's a likely story" became "Please story". That was 6 of 30 first turns in a venue, and 2 of 42 in one room. No second turn lost any.

**Cause.** A new stream begins at its track's `turn_slot`. What was detected before that is a remark with no track, for which `Remark.is_worth_a_stream` wants log odds of 5. The two logged cases had 2 and 3 slots, and log odds of 0.8 and 0.5. They ended 1 and 2 slots before the stream began.

**Left to try.** A detection that leads into a new stream, at the same node, is that stream's first words. No threshold for noises applies to it.

**Test.** `tests/gateway/test_open_bugs_of_the_record.py::test_a_faint_detection_that_leads_into_a_new_stream_at_its_node_is_fetched` is an expected failure. It gives the logged case to the deciding code.
