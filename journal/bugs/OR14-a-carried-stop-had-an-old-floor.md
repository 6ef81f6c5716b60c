# OR14: A stop that a second proxy carried over withheld 21 s from before it

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), seed 940034 with `--answers --redundant`.

**How it showed.** A proxy was cut off and restored from a backup, and then took a mute. After the cut, 28 frames from before that mute were in doubt. None was lost.

**Cause.** That proxy carried its stop over to the meeting that it had missed, with a true floor. The other proxy carried it over as well, and could only copy a floor that was 21 s early.

**Fix.** A proxy does not carry a stop whose own giver has stopped that order for the same request. If it carries the stop first, it goes on copying the floors as their giver raises them.
A floor stays early only if the giver never reaches a gateway, or the carrier restarts first. Nobody then knows a better one, or which stop stood for it, and a person must release that sound.

**Test.** `tests/life/test_life.py::test_nothing_happens_against_what_a_client_was_told[940034]`, and `tests/orders/test_late_floors.py::test_a_stop_that_another_proxy_has_carried_over_follows_its_givers_later_floor`
