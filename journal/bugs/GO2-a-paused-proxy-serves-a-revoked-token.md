# GO2: A paused proxy went on giving a revoked token live sound

State: fixed

Found by: a tester of the second set of changes to the orders, on real processes

**How it showed.** One proxy's own process was paused, and a listener's token was revoked at the other. The listener got sound for 5.6 s after the confirmation.

**Cause.** The copier went on for 10 s without its proxy.

**Fix.** Twice a second, the proxy allows each token's connection 2 s more, unless the token may have been revoked. Beyond that the copier holds the sound back, and drops none.

**Cost.** A stall of the proxy of over 1.5 s delays those listeners.

**Test.** `tests/proxy/test_copier.py::test_a_tokens_sound_waits_while_its_proxy_could_not_hear_of_a_revocation`.
