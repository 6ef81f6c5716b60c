# LT1: A mute waited for the proxy's disk, and the sound of that wait was kept

State: fixed

Found by: a tester of the limits

**How it showed.** The proxy's file system was frozen for 8 s. 178 frames from over a second after the mute were sent live and saved, and all live
sound was held up.

**Cause.** The access log was written on the event loop, before the order was given. The stop was then dated by when its handler ran.

**Fix.** One thread writes the access log, and another the program's own. An export's files are handled in threads too. A stop is dated by when its
last byte was read. What is left: adding a room to a running proxy still reads and writes its folder on the loop.

**Test.** `tests/proxy/test_stops_hold.py`. One of those records every file that the loop's thread touches.

**Cost.** The answer to a stop still waits for the disk, since it says that no restart undoes it. A crash can lose the last moment's lines of the
program's log, and a stop's draft in the access log.
