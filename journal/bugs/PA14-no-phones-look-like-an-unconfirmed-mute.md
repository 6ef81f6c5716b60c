# PA14: A room with no phones left raises `mute_unconfirmed`

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A meeting by phones was ended, and the close was confirmed. Once the last phone had been removed, or all had been away for five minutes, the room raised `mute_unconfirmed`. Its remedy needs a node.

**Cause.** Probably the rule that [no nodes confirm no mute](D7-no-nodes-confirmed-a-mute.md), which is asked anew after the stop was confirmed.

**Left to try.** Keep a stop confirmed once it was, and say that there are no phones.

**Test.** None yet.
