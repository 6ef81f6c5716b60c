# DN5: The store's requests follow `HTTP_PROXY`

State: open

Found by: a tester of the design and its libraries

**How it showed.** With that variable set, the store's signed requests went to that proxy, even for 127.0.0.1. `Bucket` says that they go only to the address that it is given. The objects are sealed.

**Cause.** obstore's HTTP client reads the proxy variables, and `_without_other_settings` hides only those of AWS.

**Left to try.** Hide these too. A venue that reaches its bucket only through such a proxy then needs a setting for it.

**Test.** `tests/archive/test_open_bugs.py::test_a_buckets_requests_go_only_to_its_address` is an expected failure.
