# N42, N68: A proxy that had been replaced destroyed its replacement's meeting

State: fixed

Found by: a tester of the operator's tools

**How it showed.** A proxy hung between meetings. Its backup was started on a spare, and held a meeting. The first then woke, while the gateway was off. Within 35 s all 699 saved frames of that meeting were erased.

**Cause.** It took sound after its own last stop for a missed stop. It read the register only as it started, and when it had news. An unmute of the same meeting would have been lost in the same way.

**Fix.** Before it takes sound for a missed stop, a proxy reads the last revision that the archive has. If that is above its own, the sound is in doubt. Gateways note the revision by which they listen,
so that holds even if the replacement never reached the archive.

**Test.** In `tests/proxy/test_old_folders.py`: `test_a_proxy_that_was_replaced_destroys_no_meeting_of_its_replacements`, and the two after it.

**Cost.** One more look at the servers for each missed stop, and one more write of their state for each unmute. The replaced proxy raises `erasure_held`, and has a gateway that it reaches withhold that sound, until it is stopped or the doubt is settled.

**N68** was found by a tester of the fixes to deletion. A folder that lacked an unmute destroyed all 613 frames that had been saved since. With this fix none is destroyed, and they are in doubt.
