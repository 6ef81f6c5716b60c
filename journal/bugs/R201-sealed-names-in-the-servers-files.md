# R201: An erased name stays, sealed, in the archive servers' files

State: fixed

Found by: [an hour of breaking the orders](../breaking-the-orders.md), with real processes.

**How it showed.** A talker was named and erased, and their meeting was then deleted. Nearly a minute, a restart and another meeting later, the sealed name and the sealed title were still in
`micmesh-aspen-orders/msgs/1.blk` on all three servers. The proxy's and the gateway's ledgers no longer had them. No command or endpoint gives them out. Whoever has such a disk and the venue's
secret, or a proxy's file `orders/key`, can read them. With `micmesh host` those are on one disk. Version 0.3.1 kept no names in the archive.

**Cause.** Each new version of a meeting's document replaces the last. NATS only marks the old message as removed, and its bytes stay until the block is rewritten.
Segments of sound are overwritten as they are removed, but a message that NATS has replaced can no longer be named.

**Fix.** A server has a document's titles, names and codes in a message of their own, and keeps two versions of each message. Whoever writes new notes overwrites the old ones, and if it dies
first, whoever next lists them does. Documents that have their notes inside still open, and are parted at once.

To overwrite every old document was tried first. NATS 2.15.1 then writes the message's whole block anew: 4.5 MB for the 450th version of a 10 kB document, and up to 8 MB.
A document changes with each page of sound, so 30 rooms would have cost each server about 8 MB a second. Notes change a few times for each talker.

**Test.** `tests/stored/test_erased_text.py`.

**Cost.** Two more requests for each change of notes. What a server had dropped before the fix cannot be named, and stays until its block goes or that server is wiped and refilled.
