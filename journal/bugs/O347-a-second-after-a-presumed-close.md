# O347: A deletion took up to a second from after a close that nobody had asked for

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** Two openings crossed in a split room. When the first meeting expired, it took one frame that was said in the second.
That story did not recur on any commit, so the cause was found by reading, and may not be the only one.

**Cause.** A deletion goes on from the close's floor to where the gateway ended the take, if that is within a second. A person's stop covers that second. A presumed close does not.

**Fix.** It does so only after a stop that was asked for. Otherwise that moment is withheld.

**Test.** `tests/orders/test_verdict.py::test_a_deletion_only_withholds_the_moment_after_a_close_that_nobody_asked_for`.

**Cost.** A person may have to settle it. Up to two frames stay withheld with no doubt.
