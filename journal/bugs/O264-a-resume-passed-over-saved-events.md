# O264: A resume passed over `saved` events, and said that they would never come

State: fixed

Found by: the test of absences and restarts, with seeds that it had not been given.

**How it showed.** A client resumed over a minute after a takeover, and lacked `saved` from well before its last frame. It got only the later ones, the first with a false `skips`. That breaks P28 and P50, for the Python client too.

**Cause.** The reading that places a client begins where it left, and leaves older `saved` for later. Once keepers had had their minute, that reading let a `saved` pass over those before it.

**Fix.** In that reading, a stream whose `saved` are left for later gets them only in turn.
Seed 107 showed a client that forgets streams at their `end` getting one again, whose last frame was of the same moment as the first that it lacked. That moment no longer counts.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_resumes_long_after_a_takeover_gets_the_saved_that_it_lacks_from_long_before_it_left`, and three more seeds of `test_nothing_is_missed_or_repeated_across_absences_and_restarts`.
Of seeds 100 to 489, seven still give different talkers' links in another order, which is not promised. In three, a client that leaves a stream out at its `end`, against [the rule](../../docs/reference/live-api.md#resuming), misses its last `saved`.

**Cost.** None.
