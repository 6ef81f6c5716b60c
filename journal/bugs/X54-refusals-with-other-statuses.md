# X54: Two refusals have statuses that the API does not list

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#the-new-stories-from-d13e6eb-to-3472f33), in its new stories.

**How it showed.** With real processes, a node was revoked while the gateways' disks were full. The answer was 507, where P56 promises a 4xx or 503. The revocation held.
By reading, a gateway with the wrong secret gives 502.

**Cause.** `gateway/api/fleet.py` and `proxy/gateways.py` name those statuses.

**Fix.** Both answer 503, as the proxy does when it cannot write a revoked token.

**Test.** `tests/audit/test_refusals.py::test_every_refusal_is_a_4xx_or_503`.

**Cost.** None.
