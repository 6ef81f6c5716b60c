# SA3: After a power cut, a gateway with an old date published new speech over old

State: fixed

Also: SA5

Found by: a tester of saving, with real processes.

**How it showed.** Everything lost power, the gateways booted 65 s behind, and the standby was up before the archive. Some 850 frames were dated into the minute before the cut.
An hour behind (SA5), its term was the lower too. Clients missed whole streams, and the next gateway fetched that speech again, dated before its meeting.

**Cause.** A gateway checked its date once, against its journal, the nodes' memory and the archive. A standby has no journal, the nodes had rebooted, and the archive was silent.

**Fix.** [The orders bound the date](../checked-dates.md). A leader notes its clock there every 15 s, and rebooted nodes listen only after a proxy has sent the gateway those orders. So the evidence always comes before the sound.
A gateway that leads without the archive checks again as orders come, and when the archive first answers.

**What it does not do.** If every clock in reach is behind, or everything was off for over an hour, dates are in order but early, and `clocks_disagree` says so later. If the proxy's and the gateway's clocks both come up within the 15 s after the last reading, and the archive is away, up to that much can still overlap.

**Cost.** A gateway that must set its clock on waits up to 1 s for the archive first. With no right clock in reach, or with a proxy that is far ahead, a very short power cut can leave the room up to 18 s ahead. A gateway that is behind and a proxy that is far ahead can together leave it an hour ahead.

**Test.** The first three of `tests/gateway/test_power_cuts.py`.
