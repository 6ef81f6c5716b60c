# CI1: A close kept what was said while it waited for a slow gateway

State: fixed

Found by: CI, in `tests/field/test_site_mutes.py`

**How it showed.** Two frames from 0.1 to 0.2 s after a close were served and kept, on a busy machine. With a gateway that takes 0.3 s to answer, it happens every time.

**Cause.** A close of `current` or `latest` first asks the gateway what that means. So does a repeated stop. The stop was dated only after the answer.

**Tried.** Dating it back was not enough. The proxy went on vouching for the listening while it waited, so the gateway dared not erase that sound, and the meeting was in doubt.

**Fix.** A stop is given with the age of its request, but never older than a start that it has seen. While a stop waits, the proxy vouches for no listening.

**Cost.** None found. The time before the proxy reads a request still counts as before the stop.

**Test.** `tests/proxy/test_pauses.py::test_a_close_that_waits_for_a_slow_gateway_holds_from_when_it_was_asked`
