# O341: A deletion took sound of the next meeting that a person had kept

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** One meeting was closed and the next opened while no gateway ran, and the proxy then went down. A new gateway fetched that time as the first meeting's, so it was in doubt. A person kept it, and the first meeting's expiry destroyed those 104 frames.

**Cause.** A deletion takes kept sound up to the next meeting's floor, but only in a take whose end no gateway has placed. That end is only a ceiling, and is late if ages have been lost.

**Fix.** It stops at the next meeting's floor in every take, and takes nothing if that has none. The rest is withheld anew.

**Test.** `tests/life/test_found.py::test_kept_sound_of_the_next_meeting_does_not_go_with_the_one_that_a_late_gateway_took_it_for`.

**Cost.** A person may have to settle that sound twice.
