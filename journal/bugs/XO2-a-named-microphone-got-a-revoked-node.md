# XO2: With `--microphone`, a working microphone got a revoked node

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** Of four named inputs, the second broke and was revoked. Started with the other three, the host gave the third the revoked node, and every mute was unconfirmed.

**Cause.** Named inputs were numbered by their place on the command line. It is TP3 on its other path.

**Fix.** They are numbered as cards are, by `CardNumbers`.

**Cost.** An input that was revoked stays so until it is approved, wherever it stands on the line.

**Test.** `tests/field/test_leftovers.py::test_a_named_input_keeps_its_node_when_another_is_no_longer_named`. The find's script no longer shows it.
