# N421: A paused attendees' server was not replaced

State: fixed

Found by: a tester of the clients, with real processes.

**How it showed.** 150 s after that process was paused, no phone had had a caption, and the log said nothing. That breaks P57.

**Cause.** It was killed only once 16 MB of bulletins were unread, which can take hours.

**Fix.** It has the watchdog of the proxy's other children. After 30 s with no answer to a bulletin, it is killed, logged and started again.

**Test.** `tests/proxy/test_children.py::test_an_attendees_server_that_is_paused_is_replaced`.

**Cost.** A flood that holds it up for 30 s makes every phone reconnect.
