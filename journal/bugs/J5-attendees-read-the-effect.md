# J5: Attendees read "The room is muted." while it listened

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** With the gateway away, the technician read "Mute not confirmed" and the people who were speaking read that the room was muted.

**Cause.** The captions' feed carried the order, and not its effect.

**Fix.** It has `confirmed: false` unless the gateway answers, holds the order, and has every node's word. The page then says that
microphones may be on or, in an open meeting, that the room cannot be heard.

**Test.** `tests/proxy/test_pages_under_faults.py::test_attendees_are_told_neither_muted_nor_nothing_while_the_gateway_is_away`

**Cost.** One field. With a node switched off, attendees never read plain "muted".
