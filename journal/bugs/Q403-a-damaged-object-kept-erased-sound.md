# Q403: A damaged object kept erased sound, though both other servers could replace it

State: fixed

Found by: [trying to break the archive](../breaking-the-archive.md).

**How it showed.** An erasure asked for a scrub. The scrub wrote a new object, and left the damaged one, whose chunks the key still opens.
A file that gave an I/O error counted as an outage of the store, so no scrub could replace it.

**Cause.** An object with no index was deleted only in favour of one with the same digest. An erasure of a whole page changes that digest.

**Fix.** It also goes once a store with no flaw has refilled its slot, with at least as many segments in each page that is owed. An I/O error of one file is damage.

**Test.** `tests/archive/test_store_mishaps.py::test_an_object_with_a_damaged_index_is_replaced_and_erased_though_whole_pages_of_it_are_gone`,
`tests/archive/test_store_mishaps.py::test_a_bad_sector_is_damage_to_one_object_and_no_outage_of_the_store`.
