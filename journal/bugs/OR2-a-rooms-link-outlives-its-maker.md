# OR2, WK49: A room's link outlived the token that made it

State: fixed
Also: PG2

Found by: a tester of repeated requests and links, on real processes

**How it showed.** A revoked colleague's overlay link read the next meeting's captions.

**Cause.** A link recorded no maker.

**Fix.** Its note has the maker's grant, and it ends when that expires or is revoked. Links from earlier versions have no maker, and last until they
are revoked.
Listings gave out everybody's links, which a colleague could use after their own revocation. Now a screen's or an overlay's address goes only to those whose revocation ends it, and a listed guest's link is a copy that also ends with its reader's token (`tests/proxy/test_others_links.py`).

**Cost.** A poster must be made with a token that lasts as long as the print should.

**Test.** `tests/proxy/test_lasting_links.py::test_a_rooms_link_ends_with_the_token_that_made_it`.

**Rerun at 172e52c4.** With the tester's script unchanged, the link got 401.
