# HS1: If only one phone came back from an outage, the room stayed deaf

State: fixed

Found by: a tester of the fix of [GP1](GP1-a-backlog-from-another-room.md), which caused it

**How it showed.** One of three phones came back after 4 s. It was `in_step`, yet none of the next 147 s was in any stream, in two runs.

**Cause.** Its backlog had no witness, and was dropped. A lone device's later sound got no verdict, so the last one stood.

**Fix.** Only what a device heard before it came back needs a witness. The rest is judged as live sound is.

**Test.** `test_the_only_phone_to_come_back_is_heard_from_then_on`.
