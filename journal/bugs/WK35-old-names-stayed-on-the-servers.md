# WK35: Names that format 3 had erased stayed on the servers' disks

State: fixed

Found by: a reader of the promises

**How it showed.** On real servers, a title that had been stored in format 3's way was still in NATS's files, sealed, after its meeting was deleted.

**Cause.** Format 3 let NATS drop a document's old versions, and NATS cannot overwrite what it has dropped.

**Fix.** Once for each disk, when every document's text has been parted from it, the mover writes the documents into a new file and purges the old ones.

**Cost.** Each room's orders, and 8 MB, are written once after an upgrade.

**Test.** `tests/stored/test_erased_text.py::test_servers_that_have_each_document_in_one_part_lose_no_title_and_overwrite_new_ones`
