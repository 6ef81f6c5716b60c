# N470: Over a link that was narrow both ways, a restart of the gateway stopped all saving

State: fixed

Found by: a tester of N401's fix, with real processes

**How it showed.** At 2 Mbit/s each way to each server, nothing was saved in the 70 s after a gateway's restart, and a healthy server was said not to answer. At 1.5 Mbit/s, [N401](N401-a-narrow-link-never-caught-up.md)'s catch-up hardly gained.

**Cause.** Every request had 1.5 s, though its answer was queued behind the sound that a new gateway reads back. A timeout hangs up, which failed the writes too.

**Fix.** A request waits on, for up to 6 s, while the kernel's counts show that its link carries as much as a stream. The first case then saved all within 20 s, and the second too.

**Test.** `tests/archive/test_narrow_links.py`.

**Cost.** Some requests wait for every server. So with one server behind 0.5 Mbit/s, the longest wait for `saved` rose from 2.0 to 4.9 s, in one run of each. It needs Linux. A link that cannot carry 0.5 MB in 6 s may still fail to give the largest segments.
