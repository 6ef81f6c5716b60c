# AR3: A listing that broke off passed for whole

State: fixed

Found by: its developer, [reading the NATS server's source](../libraries.md).

**How it showed.** A listing's consumer was deleted on a real server, as it is after 12 s without a request. That server's page was then listed as empty. It was not shown with unchanged programs.

**Cause.** Any status message was taken for the end of the batch, also "consumer deleted" and "no responders".

**Fix.** Only 404 and 408 end a listing. After any other status, that server has not answered.

**Cost.** None.

**Test.** `tests/archive/test_real_servers.py::test_a_listing_whose_consumer_has_gone_is_not_taken_for_whole`
