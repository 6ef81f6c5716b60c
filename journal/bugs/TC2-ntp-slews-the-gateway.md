# TC2: When NTP slewed the leader's clock, the room fell silent

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** With 1 s taken back at chrony's top rate, no client had a frame for 21 s, and `Client.frames` dropped a second of each talker. The slew was made by a preloaded library.

**Cause.** Nodes follow room time by their bare crystals, and the gateway by the clock that NTP bends. Its follower allows for a crystal's error, and no more.

**Fix.** The gateway's clock runs on the crystal too, and follows the system's by at most 100 ppm (`devices/unix_clock.py`).

**Cost.** A correction of 1 s takes some three hours to reach the dates. A machine whose crystal is over 100 ppm out drifts from NTP until its gateway restarts. Each reading asks three clocks.

**Test.** `tests/devices/test_unix_clock.py`.
