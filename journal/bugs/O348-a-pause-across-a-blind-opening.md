# O348: A missed mute took the sound of a meeting whose opening had reached nobody

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** Seed 117047. No gateway ran, and the nodes went on listening for an earlier meeting, which had been muted. A proxy with an old folder and no archive opened another, and answered 503.
The next gateway had the nodes erase 31 s, which were said during the second meeting. None of it had been saved.
Scripted variants then lost saved frames too: a gateway that was only cut off erased them itself, and so did the earlier meeting's deletion, with or without `settle --keep` before it.

**Cause.** Three rules looked for the next order to listen by its rank: the end of a pause, the end of a deletion, and the end of kept sound. The opening had a lower rank, so none saw it.

**Fix.** `Ledger.crossed` names the orders whose rank tells nothing. A missed stop that one of them may have followed only withholds, and a deletion ends at its floor.
Ending the pause at the floor of an order that the gateway had left out would not do: whether it is left out depends on ages, which lose time, and it may have no floor.
The rule's first form still lost sound, since a new gateway got the mute one request before the opening. Crossed orders now go in the same offer.

Nodes still erased as soon as a gateway found the mute in the archive, while only the cut-off proxy had the opening. A gateway's own frames already waited until a proxy
had told it all that it knew. Now the nodes' sound waits for that too. Meanwhile it is fetched, stored and withheld.
The first form also waited if a proxy had spoken a moment earlier, so every new gateway fetched a missed mute's sound for a second.

**What is left.** With two proxies, the one that is in reach may speak while only the other has the opening. Nobody can know of that order, whose answer was 503: it is the first of [the limits](../../docs/internals/orders.md#limits).
An opening is not seen as crossed if the gateway lacks the other order of its rank, and the ages put it first. No story has shown that, since a holder that has the mute has the earlier ranks too.

**Cost.** In a room that has had a crossed order, more sound waits for a person. See [the limits](../../docs/internals/orders.md#limits).

**Test.** `tests/life/test_found.py::test_a_missed_mute_takes_nothing_of_a_meeting_that_was_then_opened_blindly`, of which 9 cases in 12 fail without the fix,
`tests/life/test_found.py::test_a_missed_mute_that_is_learnt_from_the_archive_erases_only_once_a_proxy_has_spoken` (2 in 6),
and `tests/orders/test_recorder.py::test_a_missed_mute_is_no_pause_if_an_opening_of_a_lower_rank_may_lie_in_it`.
