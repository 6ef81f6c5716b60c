# RC4: An erased guest's last remark reaches live clients after the answer

State: open

Found by: a tester of the record and the orders, on real processes

**How it showed.** A guest with a nameless stream spoke again, and was erased at once. In 2 of 9 tries that moment reached a live client after the answer, as a new nameless stream. It was put in doubt only afterwards. An erasure 8 s later never showed it.

**Cause.** From reading. `Reconciler.unsearchable_from` lets an erasure go ahead if any stream is live, also another talker's. A remark comes about 3 s after its end, and the gateway serves it until a proxy has written a `Suspect`.

**Left to try.** The gateway's own verdict withholds a nameless stream from before an erasure until a search has cleared it.

**Test.** `tests/proxy/test_open_bugs_of_orders.py::test_an_erased_talkers_remark_that_is_found_after_the_answer_is_never_served` is an expected failure. Its gateway is scripted.
