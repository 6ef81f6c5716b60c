# S53: A stolen gateway's stream id could end the proxy, or leave its room beyond orders

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** A caption of the stream `x` ended the proxy, and with it every room. Such a stream in the archive got into each honest successor's report, which the proxy then refused, so a mute got 503.

**Cause.** Only a report's ids were checked. `plan_id_of` raised on any other.

**Fix.** `plan_id_of` gives -1 for what is no id. A gateway leaves such streams out of its report.

**Test.** `tests/proxy/test_hostile_gateways.py::test_a_caption_of_a_stream_that_no_true_gateway_names_does_not_end_the_proxy`,
`::test_such_a_stream_in_one_rooms_archive_neither_ends_the_proxy_nor_keeps_the_room_from_being_muted`.

**Cost.** None.
