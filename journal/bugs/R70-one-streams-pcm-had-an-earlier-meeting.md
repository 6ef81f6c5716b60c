# R70: One stream's PCM gave an earlier meeting's sound to the next one's listeners

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#speech-that-is-owed-jams-mutes-and-earlier-meetings) of owed speech.

**How it showed.** By reading, and then in a test. A gateway that was away publishes the end of a meeting after the next has opened ([A2](A2-a-mute-in-an-outage.md)). Any `audio` token could list that stream, and hear it.

**Cause.** `/streams/STREAM/pcm` ignored the proxy's `Micmesh-History-From`, since it serves only what is being published.

**Fix.** It leaves out the frames from before that time, as `/live` does.

**Test.** `tests/gateway/test_live_api.py::test_one_streams_pcm_has_no_sound_that_is_published_late_from_before_a_clients_time`.

**Cost.** None.
