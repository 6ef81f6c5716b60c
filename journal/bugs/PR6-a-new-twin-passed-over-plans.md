# PR6: A new twin passed over the plans of a client that resumed with no `epoch=`

State: fixed

Found by: its developer, while mending [PR3](PR3-a-new-twin-took-saved-as-had.md).

**How it showed.** A client left, the standby then became the twin, and it took over. The client resumed there with `from=` alone, and got only 4 of the room's 8 `groups`. No frame was missed.

**Cause.** A gateway's memory has every plan since its own streams began, so a client that names only those needs none from the archive. For 5 s after a takeover a twin counts the leader's streams as its own, and those can be older than its memory.

**Fix.** A client that names such a stream, and left before the twin's memory begins, is placed by the archive. It mostly needs that for its frames anyway.

**Test.** `tests/gateway/test_found_by_the_promise_check.py::test_a_client_that_left_before_the_mirror_began_gets_every_plan_from_the_twin`.
