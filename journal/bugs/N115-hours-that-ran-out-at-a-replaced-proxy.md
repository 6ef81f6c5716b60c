# N115: A replaced proxy whose meeting's hours ran out destroyed its replacement's meeting

State: fixed

Found by: a tester of N42's fix

**How it showed.** A proxy was cut off during a meeting, and replaced from its backup. While the next meeting ran, the first proxy closed its own by the hours. When its network came back, 558 of that next meeting's 1,068 saved frames were erased.

**Cause.** A revision is the time of its order, so that close outbid the later opening, and [N42](N42-a-proxy-that-was-replaced.md)'s fix saw no higher one. The register was not read again before an erasure, and a meeting that was open there had no span.

**Fix.** The register is read afresh before any erasure of all streams, and an open meeting counts until the next opening or the present. A gateway that holds a revision between two of the proxy's own shows another proxy too, and puts missed stops in doubt. So a proxy that has hung asks before it tells.

**Test.** `tests/proxy/test_old_folders.py::test_a_proxy_whose_hours_ran_out_while_it_was_replaced_destroys_no_later_meeting`.

**Cost.** One more look at the servers for each such erasure. That close still mutes the room.
