# TL4: The bridge drops the sound of devices that send small blocks

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** Four devices of 48 kHz sent blocks of 128 samples by UDP. That is 380 messages a second, in real time, and the protocol allows 400. From about 14 s on, most speech was in no stream: 36 and 37 of 45 seconds, in two rooms.
The devices were mostly listed as `in_step`. With blocks of 480 samples none was missing.

**Cause.** `Receiver.take_sound` (`phones/receiver.py`) charges each message at least 4 ms at 1.25 times real time, which allows only 312 a second. Once its backlog of 3 s is used up it drops the rest. It then asks for each again, which adds to the load.

**Fix.** The least cost of a message follows from the stated 400 a second.

**Test.** `tests/phones/test_stated_rules.py::test_all_sound_is_taken_in_real_time_and_under_400_messages_a_second`.

**Rerun.** The tester's script was not run again.
