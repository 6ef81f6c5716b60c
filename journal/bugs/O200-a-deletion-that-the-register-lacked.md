# O200: A deletion was called done though the register lacked it

State: fixed

Found by: a tester, by reading. A developer reproduced it on virtual time.

**How it showed.** The proxy's folder was restored while the gateway was out of reach, and a meeting was deleted, with the answer 200. A second restore listed it again, with its title. Its sound stayed erased.

**Cause.** The register is told nothing of a meeting that has a guessed time, and the restore had given it one. Nor did the answer ask whether the register had taken the deletion.

**Fix.** The proxy adds the deletion to the register's own entry. If the register still lacks it, the answer is 503.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_a_deletion_after_a_restore_outlasts_the_next_though_the_gateway_was_out_of_reach`, and the one after it.

**Cost.** None.
