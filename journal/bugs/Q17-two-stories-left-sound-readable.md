# Q17: Two stories left sound readable that an order had demanded

State: fixed

Found by: [the seeded stories of whole meetings](../life.md); who played them was not recorded.

**How it showed.** In seed 60691 of [the stories](../life.md), 28 frames of a deleted meeting could be read from the archive. In seed 60714, a client got 3
frames of an erased talker's own stream.

**Cause.** There were two. In 60691 the sound was in a blind span, and only on keepers. The gateway had restarted and could not reach the archive, so it knew of no such sound, and the
deletion was answered with 200 though only the folder had it. The folder was then put back. In 60714 a new gateway went on with the erased talker's stream under a new name. The proxy
learnt that from the very answer by which it let a client in, and told the gateway to withhold the stream only a second later.

**Fix.** Such a deletion is answered with 503 for as long as the gateway says that keepers may have more. A keeper that is off is [Q30](Q30-a-restore-forgets-what-a-keeper-has.md).
The proxy has a new stream withheld before it lets a client in.

**Test.** `tests/life/test_life.py::test_a_story_that_once_left_ordered_sound_readable_keeps_every_promise`, and
`tests/proxy/test_destroying.py::test_a_deletion_in_a_blind_span_is_not_called_done_before_the_gateway_has_reached_the_archive`. The test of a keeper that hands
sound over after a deletion expected 200 from a gateway that had never heard from the archive. It now lets it hear first, and asserts what it did.

**Cost.** A deletion in a blind span gets 503 in a gateway's first three seconds, and while saving is behind. It is carried out all the same.
