# S72: One room's operator could stop every room's erasures for good

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#the-doors-a-second-time) of access, mutes and erased sound.

**How it showed.** Each new code for attendees added a mark to every room's archive, and none was ever removed. With 40,319 marks on real servers, no erasure could be noted any more.
The marks were written there directly; an operator's token would need as many requests.

**Cause.** The first fix of [X51](X51-a-restore-revives-tokens.md). All that a server knows of a room must fit into one message.

**Fix.** A meeting's entry in its own room's register counts how often its code has been replaced. A folder that has a lower count draws a new code. Only an owner's revocations still add marks.

**Test.** `tests/proxy/test_lasting_access.py::test_replacing_a_code_again_and_again_fills_no_archive`.

**Cost.** **Format:** an entry of the register and a meeting's file have the new field `codes`.
