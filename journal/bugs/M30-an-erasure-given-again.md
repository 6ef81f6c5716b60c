# M30: An erasure that was given again destroyed a stream that nobody had named

State: fixed

Found by: [a second attack on the fixes](../attacks.md#a-second-attack-on-erasures-restores-and-expiry) of erasures, restores and expiry.

**How it showed.** The mesh had joined Bob's stream and Ada's. Their talker was erased with no stream named, so both were only withheld.
The order was given again, as it was or with Ada's stream named, and Bob's was destroyed.

**Cause.** The first order left the talker their first stream, and no longer marked them as guessed. The second then took all that they had, whatever it named.

**Fix.** A talker stays guessed until an order names one of their streams. An order that names streams, and none of that talker's, is refused and does nothing.

**Test.** `tests/proxy/test_destroying.py::test_an_order_that_is_given_again_destroys_no_joined_stream_that_it_does_not_name`,
`tests/proxy/test_destroying.py::test_an_order_that_names_only_anothers_streams_erases_nobody`

**Cost.** One more refusal with 409. The stream that is left to such a talker must be named, also after a verdict has spared it.
