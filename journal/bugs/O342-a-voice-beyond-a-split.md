# O342: An erased voice stayed in the streams of the other side of a split

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** A talker was erased while the room was split, and their own gateway could not reach the archive. Their stream was destroyed when it came. The other side's streams of the same moments were still served.

**Cause.** The search waits only until the gateway that the proxy follows has saved. It found no frame of the talker's, and so no moment to erase.

**Fix.** If the archive has no frame of a listed stream of theirs, all sound from that stream's start to the order is in doubt.

**Test.** `tests/life/test_found.py::test_an_erased_voice_goes_from_the_other_side_of_a_split_though_its_own_stream_is_saved_late`.

**Cost.** A person must settle it.
