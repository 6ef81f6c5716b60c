# DN1: A write that was given up lands after the sweep

State: open

Found by: a tester of the design and its libraries

**How it showed.** An archive server's cable was out for half a minute, in which a meeting was deleted. The server came back and was swept. Then 5 to 10 frames of that meeting arrived there, and stayed for ten minutes, with no alarm. That was 5 runs of 7. By reading, no reader is served them.

**Cause.** `NatsConnection._attempt` gives a write up after 1.5 s, and `_hang_up` closes the socket. The kernel keeps the bytes, and sends them again after about 13, 27 and 54 s. The sweep comes sooner, by a new connection, and `note_swept` marks that server as done.

**Left to try.** Reset whatever is given up: a prototype of that held in 4 runs of 4. A gateway that is killed in the cut resets nothing, so also sweep each server again two minutes after its return.

**Test.** `tests/archive/test_open_bugs.py::test_a_write_that_was_given_up_does_not_arrive_afterwards` is an expected failure. It passed with the prototype.
