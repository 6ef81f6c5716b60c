# YP5: After an upgrade, a named input can still get a revoked node

State: open

Found by: a tester of the fix of XO2, on real processes

**How it showed.** Version 0.4 ran four named inputs, and the second was revoked. This version was started with the other three, and gave the third the revoked node.

**Cause.** A disk of 0.4 does not say which input each node had.

**Fix.** None is possible from the disk. Passing over revoked nodes was built, and taken out: if the revoked input is still named, it then gets a new node, and is heard again. Both histories leave the same disk, and the number of names is only a hint, since one may also have been added.
The host says that the node was revoked. Approve it, and revoke the one that is then missing.

**Cost.** None.

**Test.** `tests/field/test_revoked_cards.py::test_a_named_input_gets_no_revoked_node_of_an_earlier_version`, a strict expected failure.
