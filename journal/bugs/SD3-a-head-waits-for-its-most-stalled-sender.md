# SD3: On a busy host, a head waits for its most stalled sender

State: fixed

Found by: a tester of speed, on virtual time

**How it showed.** With each station standing still for 20% of the time, a room's gain fell from 12.8 to 5.8 dB, and 4.1% of its frames were late. On real busy hosts, rooms went to the floor with a quarter of the machine idle.

**Cause.** Some sender is always stalled, and `_give_up_s` waited for it. One stalled head spoiled its streams. The host's share counted as load, and lateness alone shed the second head and then the senders. A stalled head's complaints then forbade any climb.

**Fix.** The load leaves out stolen time, and a late room stays on a step that its load allows. A head that is woken late keeps time in hand. Both heads of a pair send every frame, and a speaker's reference goes on sending ahead.
Ten modelled rooms gain 4.1 dB more, with 1.6% late. They still lose several dB, mostly to a stalled gateway. [covering-stalls.md](../covering-stalls.md) has every run.

**Test.** `tests/node/test_busy_host.py`, and the tests of stalls in `test_ladder.py`, `test_jitter_buffer.py` and `test_pair.py` beside it.

**Cost.** About 150 kbps and a little processor time, only while a room with two heads stalls. The ten rooms had 60 misses of 1 dB, against 25.
