# O366: A close misses a blindly opened meeting, if its proxy then loses its folder

State: fixed

Also: WK11

Found by: [the seeded stories of whole meetings](../life.md), with `--redundant`

**How it showed.** Seed 600288. A cut-off proxy closed a meeting and opened another. The room then split. The other proxy closed the first meeting, and answered 200, while the standby's side went on recording.
That proxy's folder was put back before it had heard of the second meeting. 146 frames from after the close were kept, with no doubt. The story also breaks on 6206a5eb.

**Cause.** As in [O362](O362-a-mute-that-later-orders-pushed-out.md), only its giver carries an order over to a meeting that it had missed. The standby later gave that sound to the second meeting, and no giver was left.

**Fix.** The verdict needs no giver for this. A person's stop withholds a take of its meeting, also in a part that had been given to another meeting before the stop's floor (`Piece._later_stops_of_its_take`).
That sound is in doubt, and nothing is destroyed until a person decides. Seed 600288 now keeps every promise.

**What was left.** If the standby had received the second opening, it records in that meeting's own take. The lost proxy's close does not reach that, and the sound is served. `micmesh archive delete` removes the span.
Any proxy should carry over any person's stop whose floor is later than the other meeting's opening. That was not tried: it also switches microphones off, so it needs a long run of stories.

**Second fix.** Any proxy now carries over a person's stop whose floor lies within another meeting's placement, if by the ages too that meeting was the earlier
(`Giver._carry_others_stops`). The carried stop withholds, switches the microphones off, and destroys nothing. It is also WK11.

**Test.** `tests/orders/test_lost_giver.py::test_its_close_holds_for_sound_that_is_later_given_to_the_next_meeting`.
The second fix has `tests/orders/test_lost_giver.py::test_its_close_holds_for_the_next_meetings_own_take`.
