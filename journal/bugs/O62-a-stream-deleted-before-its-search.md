# O62: An erased talker stays in the others' streams if their own stream is deleted first

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seed 78076 a talker's erasure waited for the gateway. An archivist deleted that talker's stream meanwhile. The search then found no speech, and an export had 28 frames of another stream in which the talker spoke too. aa78d87 does the same.

**Cause.** Only a talker's own frames show when they spoke. The search takes those that were deleted for silence, since otherwise it would erase everybody for all that time.

**Fix.** The others' sound from the time of that stream is put in doubt, so that a person decides. That holds too if the stream was deleted before the order.

**Test.** `tests/proxy/test_deleted_streams.py`.

**Cost.** Such an erasure is answered with 409, and the meeting cannot be exported until the doubt is settled.
