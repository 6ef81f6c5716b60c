# OR10: A change of nodes or phones was called refused, though it was made

State: fixed

Found by: a tester of the change to who may take an order, as a lead

**How it showed.** A gateway or a bridge whose disk was full answered 503 without `stands`, which means that nothing was done. So did the proxy if either died between taking the request and answering.

**Fix.** The first answer has `stands`. The second has `may_stand`, unless no connection was made, and the client raises `UnconfirmedError` for it.

**Test.** `tests/proxy/test_relayed_changes.py`.
