# O366: A close misses a blindly opened meeting, if its proxy then loses its folder

State: open

Found by: [the seeded stories of whole meetings](../life.md), with `--redundant`

**How it showed.** Seed 600288. A cut-off proxy closed a meeting and opened another. The room then split. The other proxy closed the first meeting, and answered 200, while the standby's side went on recording.
That proxy's folder was put back before it had heard of the second meeting. 146 frames from after the close were kept, with no doubt. The story also breaks on 6206a5eb.

**Cause.** As in [O362](O362-a-mute-that-later-orders-pushed-out.md), only its giver carries an order over to a meeting that it had missed. The standby later gave that sound to the second meeting, and no giver was left.

**Fix.** None yet. Any proxy should carry over any person's stop whose floor is later than the other meeting's opening. `micmesh archive delete` removes the span.

**Test.** None: two scripted stories did not show it. `python -m tests.life 600288 --redundant` does.
