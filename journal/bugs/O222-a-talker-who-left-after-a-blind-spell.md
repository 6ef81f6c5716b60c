# O222: A talker who was found as a blind spell ended, and left at once, was in no stream

State: fixed

Found by: [the explorer](../explorer.md), with brief seed 800568.

**How it showed.** The gateway's side of a split had no coordinator for 2 s. The next one found a talker, dated their birth back 5 s, and ended their stream 0.7 s later. None of it was fetched.

**Cause.** A stream that is born in the past is begun only once it has stayed in the plan for 1.5 s, and nodes remember none that was in theirs for less ([O123](O123-a-talker-who-left-as-the-gateway-returned.md)).

**Fix.** The gateway remembers a stream whose birth is the start of the coordinator's blind spell, and fetches it if a plan ends it in that time.

**Test.** `tests/gateway/test_blind_rooms.py::test_a_talker_who_leaves_just_after_a_blind_spell_in_which_they_began_is_fetched_whole`. Seed 800568 passes.

**Cost.** If such a stream was a duplicate, the speech of the blind spell comes twice.
