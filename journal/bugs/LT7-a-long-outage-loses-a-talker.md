# LT7: After a gateway's outage of 39 minutes, sound expires while other sound is fetched

State: open

Found by: a tester of the limits, on real processes

**How it showed.** Ten nodes, seven talkers, and no gateway for 39 minutes. Five owed streams were then fetched at three times real time, while seven stood still for 11 minutes and the nodes let their sound go. Two talkers' streams lacked 210 s, and had 180 s from the wrong microphone. The room track lacked most of 377 s, which the export named. That is one run. An outage of 15 minutes with two talkers ended whole.

**Cause.** From reading. `Streams.step` steps the playouts in the order of their list, and `Backfill.fetch` takes the repair budget whenever it is free. So the first streams take all the air, whatever the age of the others' sound. `AudioSpool._keep` drops its oldest segment at 45 minutes, though the gateway still needs it. With 60 nodes a shorter outage should be enough.

**Left to try.** Give the air to whatever expires first, over all streams, the room track and the second look. Or let no node drop sound that a living gateway still needs.

**Test.** `tests/gateway/test_open_bugs_of_the_record.py::test_after_an_outage_no_stream_stands_still_while_much_younger_sound_is_fetched` is an expected failure. It shows the uneven turns in a short outage, and not the loss, which takes an hour.
