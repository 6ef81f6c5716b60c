# O345: A verdict on a voice left it in the streams of another clock

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** The two sides of a split heard one talker, and their clocks were a minute apart. A person erased that talker's stream on one side. The other side's was still served.

**Cause.** The verdict names places on one clock, and its search left out every take on another.

**Fix.** It covers all takes, as a talker's erasure does. On another clock it destroys nothing, and puts those moments in doubt.

**Test.** `tests/life/test_found.py::test_a_verdict_on_a_voice_takes_its_moments_from_both_sides_of_a_split`.

**Cost.** A person must settle the other side too.
