# Q40: A gateway whose date is behind takes its new frames for expired, and saves none

State: fixed

Found by: [an independent attack](../attacks.md#the-last-fixes) on Q15's fix.

**How it showed.** In attacking [Q15](Q15-retention-of-sound-dated-behind.md), with a whole room on virtual time. A gateway that is a year behind leads, with a stream open, and then learns of
a retention that has been changed or lifted. From then on its frames are live, and reach the archive, but get no `saved`. By the code no keeper is given them, so an outage of the archive leaves one copy.

**Cause.** A changed retention notes the date before which all has expired. The gateway takes that for a tombstone, which covers its own present. It sets its clock on only when no stream is open.

**Fix.** Gateways and nodes are told to erase only what is before sound that has truly expired, and is also too old by the gateway's own date.
An idle gateway still sets its clock past that sound. A first form of the fix lost that, and a story then had new frames erased from a keeper.

**Test.** `tests/archive/test_wrong_clocks.py::test_a_leader_that_is_a_year_behind_saves_frames_in_a_room_whose_retention_has_been_changed`,
`tests/archive/test_wrong_clocks.py::test_a_gateway_sets_its_clock_on_past_sound_that_has_expired`.

**Cost.** At first, a keeper that was off could bring back expired frames once the retention had been lengthened ([N44](N44-expired-sound-came-back.md)).
