# TC1: A gateway whose machine was suspended dated new speech over old

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** A lone gateway slept for 15 s. It dated the missed speech over the 15 s before, so `Client.frames` and the export dropped it as a repeat. All later dates were 15 s early.

**Cause.** Its clock was the monotonic one, which stands still in a suspension. Only a candidate held its clock against the room's.

**Fix.** The clock counts a suspension, which is then a mere pause. A paused virtual machine may count it on no clock. So a leader that finds room time leap ahead dates nothing for 0.4 s, and asks the nodes' own crystals (`gateway/failover/stopped_clock.py`).
If most confirm the leap, it sets its clock on and begins a new term.

**Cost.** Such a leap holds frames up for 0.4 s. Stolen nodes that are most of the room can now move the calendar without waiting for a takeover ([D8](D8-two-crystals-confirm-room-time.md)).

**Test.** `tests/gateway/test_power_cuts.py::test_a_leader_whose_clock_stood_still_takes_the_rooms_time_before_it_dates_any_sound`.
