# O71: After O40's fix, keepers were not told of every term whose sound had expired

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by another developer.

**How it showed.** In seeds 82467 and 82555 the stories' keeper, which releases nothing by itself, kept frames that had left the archive.

**Cause.** Only the expiry noted terms, and a scrub can come first to a segment that a horizon covers. And a gateway whose date was behind held the orders back, though they rest on no date of its own.

**Fix.** Whoever removes an expired segment notes its terms first. Those orders are always given. A node's own sound has no term, so it goes by the date as it did before [O40](O40-an-expiry-takes-new-sound-by-its-date.md), in an order that names no stream.

**Test.** `tests/archive/test_wrong_clocks.py::test_keepers_are_told_of_each_term_whose_sound_has_expired`.

**Cost.** None.
