# D6, K2, K3, L15: A missed mute was replayed and exported

State: fixed

Found by: the review of 0b20f5c, in its parts on security and on the trial patches.

**How it showed.** When a gateway came back, a desk was sent 190 frames of a mute that it had missed, and an export made
meanwhile had 194 (D6). A first trial held clients until the gateway knew. It let them in just before a restarted gateway led
(K3), and answered 503 for a room whose gateway did not lead yet (K2), or took no orders, as behind the audit's second proxy
(L15).

**Cause.** Hiding depended on the proxy noticing that a stop had been missed, before any client came. It could not notice a
gateway that restarted between two of its requests.

**Fix.** A gateway that is told of a stop withholds all that follows. It is told what is yet to be erased before it may listen
again, and also what was erased while it was away, since it may not reach the archive. The router connects first, then has
the gateway told, and only then passes the request on. Where there is nothing to hide, no client waits. Exports, clips and
transcripts end at the meeting's stop.

**Test.** `tests/proxy/test_missed_mutes.py::test_a_missed_mute_is_not_replayed_when_the_gateway_is_back` and the tests
beside it, `tests/proxy/test_export.py::test_what_was_saved_after_a_mute_is_not_exported_or_played_while_no_gateway_answers`
and `tests/field/test_site_mutes.py::test_a_mute_that_half_of_a_split_room_missed_is_not_replayed_after_the_unmute`.

**Cost.** A client that connects to a stopped room, or during an erasure, costs one or two more requests to the gateway. Not
measured. A proxy that starts with such an erasure pending holds the room's clients until its first look at the archive has ended:
11.5 s in two plays in which that was out of reach.
