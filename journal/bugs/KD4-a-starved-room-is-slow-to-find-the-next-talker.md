# KD4: A starved room can lack the next meeting's talker for over 10 s

State: open

Found by: its developer, when a test was played with more seeds.

**How it showed.** A starved room on virtual time closes a meeting, and opens the next a second later. In one room of eight, 13 s of the talker's frames were in no stream 90 s later. At ec6774fb it was 5 s, in one room of eight.

**Cause.** Not traced. The stream probably begins late, while the tracker also looks at the last meeting again. Whether that sound is fetched in the end was not checked.

**Fix.** None yet.

**Test.** `tests/gateway/test_starved_second_look.py::test_the_next_meetings_talker_always_has_a_stream_within_10_s`, an expected failure.
