# O116: A deletion was called done though more of its sound had just been saved

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 93104 a meeting with a blind span was deleted as keepers handed over its sound. The answer was 200, and the archive had 128 of its frames, which were put in doubt only seconds later.

**Cause.** The sound came after the tombstones had been made, and before the check that saving had caught up.

**Fix.** After that check the proxy looks at those spans again. If they have sound, the answer is 503, and they are vetted.

**Test.** `tests/proxy/test_old_folders.py::test_a_deletion_is_not_called_done_if_its_unnamed_sound_is_saved_while_it_is_under_way`.

**Cost.** One more look at the archive for such a deletion.
