# FO4: A confirmed revocation does not hold on the gateway's side of a cut

State: fixed

Found by: a tester of the change to who may take an order

**How it showed.** On real processes, one cut left proxy A with the archive, and proxy B with the gateway. A token's revocation, `--private` and a new code each succeeded at A.
At B, 5 to 20 s later, the screen read new lines, the old code was let in, and the revoked token unmuted the room (P71, P139, P186, P188).
With B cut off together with only the standby, a revoked token got a guest's link there, which exported the meeting at A. Each showed in two runs of two, and not with no cut.

**Cause.** `holders.pass_on` confirms on two archive servers, though no gateway was told. But `Meetings.is_in_touch` and `Need.GATEWAY` trust any one gateway, even one that cannot read the archive.

**Fix.** What hides or revokes is confirmed only once every gateway has it too, and for a token those of every room. Otherwise the answer says that it stands.

**Cost.** While any of those gateways is off, the command says so and fails, though the order is in force wherever it is known.

**Test.** `tests/life/test_told_again.py::test_a_confirmed_revocation_holds_at_a_proxy_that_reaches_only_the_gateways`.
