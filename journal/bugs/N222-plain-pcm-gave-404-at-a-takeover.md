# N222: Plain PCM said that a stream was gone while its talker went on

State: fixed

Found by: a tester of the clients, with real processes.

**How it showed.** A listener who came again at once after a takeover got 404, which is final. After a second takeover with the archive away, every try got it.

**Cause.** The gateway went by the streams that had had a frame, and by the links that it knew.

**Fix.** For 30 s after a takeover, a stream that may go on gets 503. If its link is unknown, the listener gets the live stream with the same part before the hyphen.

**Test.** `tests/gateway/test_live_api.py::test_a_listener_of_pcm_is_not_told_that_a_stream_is_gone_while_its_talker_goes_on`.

**Cost.** A well-formed id that no stream has gets 503 in a gateway's first 30 s, and 404 only then.
