# S71: A talker who began in an outage lost those words at a second restart

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#the-doors-a-second-time) of access, mutes and erased sound.

**How it showed.** In stubbed rooms, the gateway came back while archive and proxy were away, and restarted some seconds later. A talker who had begun in the outage lost their first 21 s for good,
and one who had also left lost everything. With no restart, the first words came in a stream with no link. d13e6eb did neither.

**Cause.** Since [Y10](Y10-erased-sound-was-fetched.md) that sound waits behind a hole. An announcement named owed sound only by the stream before it, and first words have none.

**Fix.** Such sound is announced as owed under its bare plan id. When it comes, it is linked to its talker's later stream.

**Test.** `tests/gateway/test_owed_sound.py::test_a_talker_who_began_in_an_outage_is_not_forgotten_by_a_gateway_that_dies_while_the_archive_is_away`.

**Cost.** **Protocol:** an older gateway would link that sound to a stream that does not exist, so upgrade a room's gateways together.
