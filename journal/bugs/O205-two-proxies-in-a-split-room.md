# O205: In a split room, a proxy erases a meeting that a spare proxy holds on the other side

State: fixed

Found by: its developer, while mending N351, on virtual time.

**How it showed.** The proxy had one gateway, which led all along. The other was out of its reach, recorded for another proxy, and reached no archive. The first proxy deleted its own meeting, and the other's sound was erased as it came. It had never been called saved.

**Cause.** [N351](N351-four-mutes-push-out-the-trace.md)'s rule takes a leader that has led all along for proof. In a split, both gateways lead. Until it heals, nothing tells the other proxy's meeting from more of the deleted one.

**Fix.** [Orders as facts](../orders.md). A deletion destroys only the takes of the orders to listen that it has seen. A first attempt, which named the streams that the archive had, made a commoner fault worse.

**Test.** `tests/life/test_two_proxies.py::test_a_deletion_in_a_split_room_spares_a_meeting_that_another_proxy_held_beyond_it`.

**Cost.** Format 3.
