# M15: With the proxy's date behind, a restored meeting took in the next one

State: fixed

Found by: [an attack on the fixes](../attacks.md#destroying-saved-sound) of erasing and expiry.

**How it showed.** A backup of an open meeting was restored while the gateway was away and the proxy's date was behind. The meeting
then ended in the present, so that its span held the next meeting's sound.

**Cause.** The register gave the true close. That was later than the proxy's guess of the time, so it was taken for a guess too,
and moved when the gateway answered.

**Fix.** The meeting notes what the register said, and no correction moves its close or its erasures beyond that.

**Test.** `tests/proxy/test_destroying.py::test_a_proxy_that_is_behind_does_not_move_the_close_that_the_register_gave`

**Cost.** One more field in a meeting's file.
