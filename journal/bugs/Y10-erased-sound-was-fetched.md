# Y10: Sound that was erased while the gateway was away reached live clients

State: partly fixed

**How it showed.** 9 s were erased during an outage. At 20% loss, the returning gateway sent them to clients in 3 of 4 rooms at 0b20f5c, and in 3 of 6
later. It also did so at 2% loss when the erased sound was over an hour old.

**Cause.** A successor fetches at once, and relied on the nodes to have erased first. A node that misses the tombstones hears them again only after
2 s, and takes none that is over an hour old.

**Fix.** A gateway takes fetched sound from an erased span as the node's word that it lacks that slot. Left: it goes only by tombstones for the whole
room, and only once the archive has answered it. A gateway that starts while the archive is away cannot know of the erasure.

**Test.** `tests/gateway/test_owed_sound.py::test_sound_that_was_erased_in_an_outage_reaches_no_client_though_the_nodes_still_have_it`, and the expected
failure `::test_sound_that_was_erased_in_an_outage_reaches_no_client_though_the_archive_is_away_too`.

**Cost.** None.
