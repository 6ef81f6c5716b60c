# GO3: Another room's gateway vouched for an old code

State: fixed

Found by: a tester of the second set of changes to the orders, on real processes

**How it showed.** A proxy heard only another room's gateway. It let in the old code and the screen's link after `--new-code` and `--private` had been confirmed.

**Cause.** It took any room's word as it does for tokens, but only a room's own holders have its codes and links.

**Fix.** Those go by the room's own holders.

**Test.** `tests/proxy/test_lasting_links.py::test_a_link_waits_while_the_proxy_hears_only_another_room`.
