# ED1: Slow Wi-Fi moved the dates of every phone, and then left them all out

State: fixed

Found by: a tester of phones and files, at 7da82d50

Also: ED4

**How it showed.** With all packets 0.3 s late for 5 s, frames were dated 0.3 s late. After two such spells all four phones were left out, and 17 of 45 seconds of speech were in no stream.

**Cause.** A device that stayed behind was taken not to have counted a pause. Its falling behind and its catching up each counted as an upset.

**Fix.** When most devices fall behind together, it is the network. Their dates stand, and their sound is given late. Devices whose sound agrees are never all left out.
Asking the sound whether a device has moved cannot decide this, since a delay that all share moves none against another.

**Cost.** If most devices fail to count one pause of under 2 s, their sound is dated early by that much, for two minutes.

**Test.** `tests/bridge/test_mishaps.py`

**Rerun.** `slow` and `slow1` each had all 45 seconds, rightly dated, and no lost frame.
