# OT6: `verify` exited with 2 for a silent server, and for a room with no sound

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** The manual says 1 for a silent server, and to wait for 0 before wiping the next. A room whose meetings had all gone never gave 0.

**Cause.** Both were raised as bad input.

**Fix.** A silent server gives 1, also from `scrub`. With no span, an empty room is checked as any other.

**Test.** `tests/archive/test_against_the_ledger.py`.
