# T51: After a year of meetings the proxy made every room seconds late

State: fixed

Found by: not recorded.

**How it showed.** With three meetings a day in 30 rooms, a year's folder kept the proxy's one thread wholly busy, and each request waited 2.5 to 4.8 s. Live frames and mutes pass through that thread.
Its first order after a start also wrote every file again.

**Cause.** Some twenty times a second, each room's chores went through every meeting that the venue had kept. A search did so without a pause.

**Fix.** The chores go through the meetings that have something pending. Each second 32 more are looked at in turn, for their expiry, and at a start all are. A search pauses after every 100.
The same folder now gives waits of 0.01 to 0.2 s, as an empty one does on that busy machine.

**Test.** `tests/proxy/test_years.py`.

**Cost.** A meeting expires up to 1 s later for every 32 that its room has kept. Overdue meetings that nobody settles still cost time every second.
