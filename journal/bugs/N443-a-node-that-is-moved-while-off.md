# N443: A node that was moved while it was off never joined a room on another network

State: fixed

Found by: a tester of an operator's ordinary steps.

**How it showed.** A node was moved on the page while it was off, and switched on in its new room, which had a network of its own. The page said that it was there, but it never joined. The new room missed it, so no mute of that room was confirmed.

**Cause.** A node trusts a new gateway only when its old one's roster says so, and only the old room sends that.

**Fix.** The page refuses to move a node that its room does not hear, and says to switch it on there first. A program that makes the two requests itself must see to the same.

**Test.** `tests/trust/test_fleet_page.py::test_a_technician_approves_finds_moves_and_revokes_nodes`.

**Cost.** The page no longer moves a node that is off, even between rooms on one network, where that worked.
