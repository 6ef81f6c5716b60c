# XC10: `micmesh listen` ended in a mute, on the word of a proxy that knew nothing

State: fixed

Found by: a tester of the clients, on real processes

**How it showed.** In a mute, the proxy came back with an empty folder, and for 16 s reached neither the gateway nor the archive. `listen` exited with 0, and lacked all that followed the unmute.

**Cause.** `GET /v1/rooms` listed no meeting, and `listen` took that for a close.

**Fix.** That answer lists the rooms of which the proxy has heard nothing since it started, as `unheard`. For those, `listen` waits.

**Cost.** One more field. After a close, `listen` also waits while a restarted proxy is cut off.

**Test.** `tests/client/test_whole_talker.py::test_a_proxy_that_has_heard_of_no_meeting_yet_does_not_pass_for_a_close`

**Rerun.** Once. `listen` went on.
