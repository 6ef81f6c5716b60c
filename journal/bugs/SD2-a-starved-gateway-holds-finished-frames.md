# SD2: A starved gateway holds finished frames for 45 to 63 ms

State: fixed

Found by: a tester of speed, on real processes

**How it showed.** In every starved room, frames reached the gateway at an age of 131 to 154 ms, and left at 192. A calm room sent at 172.

**Cause.** Two fixed schedules, one for a calm room and one for a starved one.

**Fix.** A gateway looks at the ages by which most frames have lately come, in either (`gateway/looks.py`). In a starved room on virtual time, frames that came at 144 ms now leave at 150. [looks.md](../looks.md) has the figures, and why the prototype's loss of 0.8 dB was chance.

**Cost.** About 30 more short steps and 10 more publications a second. As real processes the gateways took no more of a core.

**Test.** `tests/gateway/test_looks.py`.
