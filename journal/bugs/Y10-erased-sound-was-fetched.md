# Y10: Sound that was erased while the gateway was away reached live clients

State: partly fixed

Found by: [an attack on the fixes](../attacks.md#takeovers-and-owed-sound) of takeovers and owed sound.

**How it showed.** 9 s were erased during an outage. At 20% loss, the returning gateway sent them to clients in 3 of 4 rooms at 0b20f5c. After a first fix it still did so
while the archive was away, and through the proxy if it restarted a second time.

**Cause.** A successor fetched at once, and relied on the nodes to have erased first. The proxy told a gateway of an erasure only once.

**Fix.** A gateway takes fetched sound from an erased span as the node's word that it lacks that slot. Until the archive or the proxy has spoken to it, all that was said
over 5 s before its start is a hole: its talkers go on in linked streams, and that sound is owed. The proxy goes on telling a gateway of an erasure, before each client,
until that gateway has caught up with the archive.
This fix at first lost the words of a talker who had begun in the outage: [S71](S71-first-words-behind-a-hole.md).

**Open:** sound from the last 5 s before its start counts as live, as it does for a gateway that stayed up and was cut off from both. If that has been erased, and neither
archive nor proxy answers, clients get it. An attempt failed: owing that sound too (`_TAKEOVER_S = 0`) passed this bug's test, and broke three of `tests/gateway/test_failover.py`.
In two, a gateway that restarted beside a stalled archive did not recover in the time that they allow. No rule can serve both: a gateway and its nodes hear just the same whether or not such an order has been given.

**Test.** `tests/gateway/test_owed_sound.py::test_sound_that_was_erased_in_an_outage_reaches_no_client_though_the_archive_is_away_too` and its two neighbours,
`tests/proxy/test_pauses.py::test_a_deleted_meeting_is_withheld_by_each_gateway_that_starts_while_the_archive_is_away`.
The expected failure is `tests/gateway/test_owed_sound.py::test_sound_that_was_erased_just_before_a_gateway_starts_reaches_no_client_while_the_archive_is_away`.

**Cost.** With both archive and proxy away, a gateway that was gone for over 5 s is live 3 s later, and the outage's sound stays on the nodes until either is back, for at most 45 minutes.

**A second attempt** with `_TAKEOVER_S = 0` broke the same three tests. Answering an erasure only after 5 s was weighed too, and would not help: a gateway that starts within that wait has the sound all the same.
Only a client that connects to the gateway itself can get it, since a proxy first tells the gateway all that it knows.
