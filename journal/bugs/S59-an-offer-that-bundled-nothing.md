# S59: A WHEP offer that bundled a medium which it lacked was answered, and logged a traceback

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** Of 6,804 mutated offers, 97 were answered and then raised inside aiortc. Any listener could so fill the proxy's log.

**Cause.** Nothing held the bundle against the media.

**Fix.** Such an offer gets 400.

**Test.** `tests/outputs/test_whep_offers.py::test_an_offer_that_bundles_a_medium_which_it_lacks_is_refused`.

**Cost.** None.
