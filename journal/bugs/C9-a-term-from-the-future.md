# C9: A clock that was ahead made epochs fall later

State: fixed

Found by: the review of 0b20f5c, in its part on order.

**How it showed.** A gateway restarted on a machine that was an hour ahead. After a power cut its successor's epochs were lower, and fresh clients
were sent all of its frames.

**Cause.** A candidate made its term from the machine's clock, and told the nodes, before it checked that clock against the room's.

**Fix.** It first asks under a term that holds no date, checks its clock by the answers, and only then dates its term.

**Test.** `tests/gateway/test_calendar.py::test_a_restart_on_a_machine_whose_clock_is_ahead_does_not_make_epochs_fall_later`

**Cost.** About 35 ms a restart.
