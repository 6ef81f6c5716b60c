# X53: A proxy whose clock is ahead sets a new room's clock as far ahead

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#the-new-stories-from-d13e6eb-to-3472f33), in its new stories.

**How it showed.** With real processes, only the proxy's clock was wrong, by 40 s. Before the first meeting the gateway set its own clock on by 41.8 s, so every `captured_at` was that far out (P38).
There was no `clocks_disagree`, since the two now agreed (P58). With a year it is the same, and a room's time never goes back.
[The rule](../../docs/internals/time.md#the-calendar) says that the first gateway takes the time from its machine, and that no other machine's clock matters.

**Cause.** `Meetings.listening` dates the stop of a room that has had no meeting by the proxy's guess. `calendar.correction_s` then sets a gateway that is about to lead past that stop.

**Fix.** A stop that is dated by a guess says so, also that of a mute or a close, and no gateway sets its clock by it.

**Test.** `tests/field/test_site_clocks.py::test_a_new_room_takes_its_time_from_its_gateway_though_the_proxy_is_a_year_ahead`,
`tests/proxy/test_destroying.py::test_a_stop_that_is_dated_by_a_guess_does_not_set_a_new_gateways_clock_on`.

**Cost.** The listening state has one more field, on the radio too.
