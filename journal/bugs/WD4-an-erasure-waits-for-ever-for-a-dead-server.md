# WD4: An erasure never ends while one server is dead and another has restarted

State: open

Found by: the check of the promises

**How it showed.** In three of five seeds an erasure waited for a server that had died for good, and again in a later one. Its sound stayed on the disks, withheld. So did the rest of the meeting's past, for all clients, and none was told of the close.

**Cause.** The restarted server may have an old disk, so the dead one may alone have more of the talker's speech. [KN14](KN14-what-an-erasure-cannot-do.md) concluded that no fix is possible. But there is a third answer beside waiting and destroying: a doubt.

**Left to try.** After 60 s, what is out of reach becomes a doubt, and the rest is released. That needs no new format. Later, the gateway can list each page's acknowledged segments, so that a server which has them all is sure, restarted or not.

**Test.** `tests/life/test_open_bugs.py::test_an_erasure_releases_the_others_speech_though_a_server_stays_dead` is an expected failure.
