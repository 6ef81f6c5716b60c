# GO1: A doubt's clip played an erased talker

State: fixed

Found by: a tester of the second set of changes to the orders, on real processes

**How it showed.** Sound from after a missed mute was in doubt, and a talker was then erased. **Hear** played that talker's own stream. It came with the fix of [PG8](PG8-a-doubt-is-judged-blindly.md).

**Cause.** Such sound is searched for the talker only if a person keeps it, and the clip read all that is withheld.

**Fix.** A doubt that has yet to be searched cannot be heard. Keeping it still erases the talker from it.

**Test.** `tests/proxy/test_named_streams.py::test_a_doubt_that_has_not_been_searched_for_an_erased_talker_is_not_played`.
