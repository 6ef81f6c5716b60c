# M51: A new gateway served deleted sound that keepers handed over

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** Seed 71280 of [the stories](../life.md). A meeting with a blind span was deleted while its sound was unsaved. The gateway was replaced, and the proxy then lost the archive. A client got 328 frames.

**Cause.** A span that is watched, since no tombstone can name its streams yet, was told to each gateway's place only once.

**Fix.** It is withheld like any other, for as long as it is watched.

**Test.** `tests/proxy/test_old_folders.py::test_a_new_gateway_is_told_of_deleted_sound_that_the_archive_has_yet_to_get`.

**Cost.** For that week the proxy briefs the gateway for each new client, and cuts the clients off when it does not answer.
