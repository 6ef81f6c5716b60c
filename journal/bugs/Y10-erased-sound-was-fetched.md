# Y10: Sound that was erased while the gateway was away reached live clients

State: fixed

Found by: [an attack on the fixes](../attacks.md#takeovers-and-owed-sound) of takeovers and owed sound.

**How it showed.** 9 s were erased during an outage. At 20% loss, the returning gateway sent them to clients in 3 of 4 rooms at 0b20f5c. After a first fix it still did so
while the archive was away, and through the proxy if it restarted a second time.

**Cause.** A successor fetched at once, and relied on the nodes to have erased first. The proxy told a gateway of an erasure only once.

**Fix.** A gateway takes fetched sound from an erased span as the node's word that it lacks that slot. Until the archive or the proxy has spoken to it, all that was said
over 5 s before its start is a hole: its talkers go on in linked streams, and that sound is owed. The proxy goes on telling a gateway of an erasure, before each client,
until that gateway has caught up with the archive.
This fix at first lost the words of a talker who had begun in the outage: [S71](S71-first-words-behind-a-hole.md).

**Left open at first:** sound from the last 5 s before its start counted as live, as it does for a gateway that stayed up and was cut off from both. If that has been erased, and neither
archive nor proxy answers, clients get it. An attempt failed: owing that sound too (`_TAKEOVER_S = 0`) passed this bug's test, and broke three of `tests/gateway/test_failover.py`.
In two, a gateway that restarted beside a stalled archive did not recover in the time that they allow. No rule can serve both: a gateway and its nodes hear just the same whether or not such an order has been given.

**Test.** `tests/gateway/test_owed_sound.py::test_sound_that_was_erased_in_an_outage_reaches_no_client_though_the_archive_is_away_too` and its two neighbours,
`tests/proxy/test_pauses.py::test_a_deleted_meeting_is_withheld_by_each_gateway_that_starts_while_the_archive_is_away`.
The test of the last 5 s is `tests/gateway/test_owed_sound.py::test_sound_that_was_erased_just_before_a_gateway_starts_reaches_no_client_while_the_archive_is_away`.

**Cost.** With both archive and proxy away, a gateway that was gone for over 5 s is live about 2 s later, and the outage's sound stays on the nodes until either is back, for at most 45 minutes.

**A second attempt** with `_TAKEOVER_S = 0` broke the same three tests. Answering an erasure only after 5 s was weighed too, and would not help: a gateway that starts within that wait has the sound all the same.
Only a client that connects to the gateway itself can get it, since a proxy first tells the gateway all that it knows.

## The last fix

The allowance of 5 s is deleted. Until the archive or a proxy has spoken to a gateway, all sound from before its start is a hole.

One room on virtual time, with two archive servers paused, and a gateway that is away for 0.5 s:

| A proxy first speaks to it | Recovery before, in s | Now |
|---|--:|--:|
| At once, or after 0.5 s | 0.61 | 0.61 |
| After 1 s | 0.61 | 1.12 |
| Never | 0.61 | 4.19, in linked streams |

A proxy speaks before it passes on any client, so none of its clients could have been served sooner. Only a client of the gateway itself pays.

The three failover tests had no proxy. They now have one, half a second after the start, and keep their limits. `tests/gateway/test_failover.py::test_with_no_proxy_either_its_talkers_go_on_in_linked_streams_and_the_outage_follows_later` has the old case.

A gateway that has heard from either, and is then cut off from both, cannot know of an erasure that is given meanwhile. Nothing can tell it.

A gateway that had heard from nobody at first waited 3 s at that hole, as at any other, and four older tests missed their limits. It now waits 1.5 s, since a proxy in reach speaks every second.
The table's last row is then 2.66 s, and those tests pass unchanged. If an archive first answers between 1.5 and 3 s, with no proxy, talkers now go on in linked streams where they would have had no seam.

A run on virtual time has no proxy, so this fix made its client wait 4.9 s for a gateway that restarted beside a stalled archive. Its gateways are now told at their start that nothing was erased, as a real run's proxy tells them (`tests/lab/test_virtual_restarts.py`).
