# OR2, WK49: A room's link outlived the token that made it

State: fixed

Found by: a tester of repeated requests and links, on real processes

**How it showed.** A revoked colleague's overlay link read the next meeting's captions.

**Cause.** A link recorded no maker.

**Fix.** Its note has the maker's grant, and it ends when that expires or is revoked. Links from earlier versions have no maker, and last until they
are revoked. A colleague who has copied somebody else's link still has that.

**Cost.** A poster must be made with a token that lasts as long as the print should.

**Test.** `tests/proxy/test_lasting_links.py::test_a_rooms_link_ends_with_the_token_that_made_it`.
