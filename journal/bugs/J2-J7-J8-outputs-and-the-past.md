# J2, J7, J8: One listener could end all outputs, and after a break they played the past, or nothing

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** A clear listener who came while the gateway was frozen ended the encoder. After a break, outputs played scraps of history, or were silent until the archive was back.

**Cause.** An output followed the room like a recorder: it gave up on a first contact, and resumed where it had stopped. Old frames set its clock back.

**Fix.** `Client.events(present=True)` waits from the first and never resumes. A desk that is refused asks again, and ends nothing. A late frame never sets the clock back. The mixer forgets a stream that has had no frame for a minute.

**Test.** `tests/outputs/test_faults.py::test_a_desk_that_starts_while_its_gateway_is_away_plays_silence_and_then_sound`, `test_a_desk_that_is_refused_does_not_end_the_one_beside_it`, `test_an_output_is_live_again_after_a_long_break_though_the_archive_is_away`, `tests/outputs/test_mixer.py::test_nothing_is_played_of_the_history_that_comes_after_a_break`

**Cost.** A frame or two that a very short break would have brought in time are skipped.
