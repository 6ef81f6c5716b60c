# QL9: Rooms that were switched off cost a token the other rooms' sound

State: fixed

Found by: a tester of [the fix of QL2](../breaking-the-testers-fixes.md), which had caused it. No release had it.

**How it showed.** A token for every room was made while 30 gateways had never answered, and one had. Its client joined that room 7 s into a meeting, and got the stream from seq 101. A token for that room alone got it from 0, as both did at ec6774fb.

**Cause.** A token names the greatest leads, and an unknown one is the greatest. About twenty fill it, and every other room then counted from the token's first use.

**Fix.** If the unknown leads do not fit, `*` stands for them, and the token names the known ones.

**What is left.** If neither kind fits, as in a venue of over about 35 rooms, some still count from the first use.

**Test.** `tests/proxy/test_token_sizes.py::test_many_rooms_that_are_switched_off_cost_the_others_no_sound`.
