# TP9: A shared store that was in use was called forgotten

State: fixed

Found by: a tester of the operator's tools. [KN12](OP2-no-deletion-without-the-store.md)'s fix caused it.

**How it showed.** After one server was replaced, `verify` advised destroying the store that all three used, and every deletion failed.

**Cause.** The store had several ids, and the new server answered for only the least.

**Fix.** A server answers for every id in its store. The message names the id's file, and advises destroying nothing.

**Cost.** None.

**Test.** `tests/archive/test_forgotten_stores.py::test_a_shared_store_with_several_ids_is_not_called_forgotten_when_a_server_is_replaced`
