# T3: A client that named only frames missed the `saved` events of owed sound

State: fixed

Found by: not recorded; it showed in the stubbed audit.

**How it showed.** In room 800 of the stubbed audit, a client left between the frames of a late stream and their `saved`, and never got those.

**Cause.** History is read by time of capture, so the client had other streams' latest frames first. From those the gateway concluded that it had
everything of a stream that had ended before them.

**Fix.** That is no longer concluded for a stream that was published only after its last capture, in the five minutes before the client left.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_names_only_frames_gets_the_saves_of_owed_sound_that_it_had_after_later_frames`

**Cost.** A client without `saved=` gets more `saved` events twice.
