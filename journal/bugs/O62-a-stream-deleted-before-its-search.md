# O62: An erased talker stays in the others' streams if their own stream is deleted first

State: open

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 78076 a talker's erasure waited for the gateway. An archivist deleted that talker's stream meanwhile. The search then found no speech, and an export had 28 frames of another stream in which the talker spoke too. aa78d87 does the same.

**Cause.** Only a talker's own frames show when they spoke. The search takes those that were deleted for silence, since otherwise it would erase everybody for all that time.

**Fix.** None has been tried. A fix is left to try: put the others' sound in that span in doubt, so that a person decides.

**Test.** The expected failure is `tests/life/test_life.py::test_a_talker_is_erased_from_the_other_streams_though_their_own_is_deleted_before_the_search`.

**Cost.** None so far.
