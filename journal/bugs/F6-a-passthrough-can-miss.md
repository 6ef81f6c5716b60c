# F6: A passthrough can miss the 1 dB promise

State: open

**How it showed.** Three of 85 misses in calm rooms were passthroughs, 1.2 to 2.5 dB short, each beside a silent or filtered frame.

**Cause.** By reading: `fragile_ends` trusts the noise that the head foretells, which is too high when it takes its talker for another. The test shows that, and not a miss in a whole room.

**Fix.** Nothing has been tried. Next: judge the ends by the noise floor while the talker may be elsewhere, and measure how many more frames are degraded.

**Test.** `tests/dsp/test_guard.py::test_a_loud_passthrough_has_fragile_ends_though_the_head_takes_its_talker_for_another` (an expected failure)

**Cost.** None yet.
