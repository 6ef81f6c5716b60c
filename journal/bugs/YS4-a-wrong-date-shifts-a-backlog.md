# YS4: A wrong date after a restart shifts phones' backlog, and the export says `whole`

State: partly fixed

Found by: a tester of phones, on a real host.

**How it showed.** Three phones were out of reach for a meeting's last 10 s. It was closed, and the host was restarted with its date 4 s ahead.
The export had 4 s of speech twice, lacked the last 4 s, and said `whole`. At f19b7a90 it did the same, once a person had kept that backlog, which was always in doubt there.

**Cause.** A new gateway places the close by its date, and the bridge dates a backlog by the present. So the backlog is dated 4 s late, and its end falls after the close.
Phones also send again the seconds before the outage, which fill the start of the hole. So the room track lacks nothing.

**Fix.** The bridge stores the gateway's date with each stop. The phones' counts have run on, so they show by how much the next gateway's date has jumped, and the backlog gets the meeting's own dates (`phones/redating.py`).
If most phones, and at least two, show the same jump, they send up to the stored stop. [The decision](../unproved-sound.md#a-date-that-has-jumped) has the options.

**Cost.** After such a jump a backlog waits for 1 s, or for 10 s if most phones stay away. One phone alone is not believed, since it may have dropped as many samples unnoticed. It does not send the last seconds, and those are then a hole, which the export names.

**Test.** `tests/phones/test_jumped_dates.py`. On a real host with three phones and a date 4 s ahead, each phone sent up to 0.54 s before the close, and the last frame was captured 0.63 s before it.

The lone phone's loss stays an expected failure: `tests/phones/test_written_stops.py::test_a_date_that_is_ahead_costs_none_of_the_backlog`.
