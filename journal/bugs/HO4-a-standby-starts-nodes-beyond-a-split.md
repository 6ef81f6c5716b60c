# HO4: A standby started nodes beyond a split, and the leader's side refused a mute

State: fixed

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** A proxy, the leader and three nodes were split from a proxy, the standby, the archive and two nodes. An opening at the second proxy got 503 with `stands`, and started two nodes. A mute of `current` at the first got 404, and all five listened after the split. After an unmute at the second, the first still said muted and confirmed.

**Cause.** The fix of UK2 let a leader with most of the nodes speak for the room. But the other gateway takes a start with the archive, however few nodes it hears, and since the fix of GS5 a standby passes that on.

**Fix.** No word on a stop rests on one side. While a gateway is silent, a stop that finds no meeting is kept, and a node that the other has not heard for 3 s counts as unmuted. Before a proxy refuses a stop, it asks both gateways afresh.

Undoing GS5's start would have lost that speech again, and fixed little. The opening would still have stood, and by reading, a leader that is left with few nodes starts them too.
Refusing every start without a leader would leave a room of phones, whose gateway leads only once they have joined, unable to open with one machine dead.

**Cost.** While a standby is dead, a stop in an idle room gets 503 with `stands` in place of 404, and a node that is switched off after a stop makes that unconfirmed again.
One refusal remains: an unknown id gets 404 while a leader with most of the nodes holds another open meeting. Otherwise a mistyped id would mute that meeting whenever the standby is away.

**Test.** In `tests/proxy/test_split_orders.py`: `test_only_both_gateways_can_say_that_no_meeting_is_open` and `test_a_node_that_the_silent_gateway_may_have_started_counts_as_unmuted`.
