# PG7, PG11: The page People did not say what a revocation ends, and offered an owner who could let nobody in

State: fixed

Found by: a tester of the pages

**How it showed.** Revoking a colleague shut out their client, with no warning. An owner of one room was refused every link that they made.

**Cause.** The question knew only of tokens. Tokens belong to the venue, and not to a room.

**Fix.** The question names the rooms' and the guests' links that will end. An owner can be chosen only for every room.

**Cost.** None.

**Test.** `tests/proxy/test_people_page.py`
