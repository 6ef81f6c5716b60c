# G4: A gateway that had been away misdated the past

State: fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** In explorer seed 711623 `captured_at` was 87 ms out. After a restart 400 s late, a new talker was dated 9 to 32 ms wrongly.

**Cause.** Streams were split while the gateway was deaf, and dated by its coasting clock. With no open stream to go by, a clock that was seconds old
was run backwards for minutes.

**Fix.** No stream is split while the gateway is deaf. With no stream to go by, it interpolates from its predecessor's last announcement in this time
base. That seed now passes.

**Test.** `tests/gateway/test_old_sound.py::test_streams_of_a_gateway_that_was_cut_off_say_when_they_were_captured`,
`::test_a_talker_who_came_while_the_gateway_was_down_is_dated_rightly`

**Cost.** After a cut, a stream that is far behind is split a quarter of a second later. Not measured.
