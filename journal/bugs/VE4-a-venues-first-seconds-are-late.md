# VE4: When all rooms open at once, their first seconds are late

State: open

Found by: a run of the whole venue

**How it showed.** With no fault, 37% of the frames from 5 to 10 s were late, and 15% from 20 to 25 s. The first six seconds were also the worst of every run of 17 rooms.

**Cause.** Not traced. One room takes 1.1 cores at its start, against 0.7 later.

**Left to try.** Profile a room's first seconds.

**Test.** None. It is a figure of real processes, and no test asserts on wall-clock speed.
