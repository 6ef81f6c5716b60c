# R201: An erased name stays, sealed, in the archive servers' files

State: open

Found by: [an hour of breaking the orders](../breaking-the-orders.md), with real processes.

**How it showed.** A talker was named and erased, and their meeting was then deleted. Nearly a minute, a restart and another meeting later, the sealed name and the sealed title were still in
`micmesh-aspen-orders/msgs/1.blk` on all three servers. The proxy's and the gateway's ledgers no longer had them. No command or endpoint gives them out. Whoever has such a disk and the venue's
secret, or a proxy's file `orders/key`, can read them. With `micmesh host` those are on one disk. Version 0.3.1 kept no names in the archive.

**Cause.** Each new version of a meeting's document replaces the last. NATS only marks the old message as removed, and its bytes stay until the block is rewritten.
Segments of sound are overwritten as they are removed, but a message that NATS has replaced can no longer be named.

**Fix.** None yet. A writer could overwrite each old version itself, at the cost of one more request for each write. Or each meeting's notes could have a key of their own, kept where it can be overwritten.

**Test.** `tests/stored/test_erased_text.py::test_a_deleted_meetings_sealed_title_is_on_no_servers_disk` is expected to fail.
