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

**What is left.** Nodes erase as soon as a gateway knows of the mute. If it learns that from the archive while only the cut-off proxy has the opening, they erase as before. So they may if the muted meeting's document fills an offer alone.
An opening is not seen as crossed if the gateway lacks the other order of its rank, and the ages put it first.

**Cost.** In a room that has had a crossed order, more sound waits for a person. See [the limits](../../docs/orders.md#limits).

**Test.** `tests/life/test_found.py::test_a_missed_mute_takes_nothing_of_a_meeting_that_was_then_opened_blindly`, of which 9 cases in 12 fail without the fix,
and `tests/orders/test_recorder.py::test_a_missed_mute_is_no_pause_if_an_opening_of_a_lower_rank_may_lie_in_it`.
