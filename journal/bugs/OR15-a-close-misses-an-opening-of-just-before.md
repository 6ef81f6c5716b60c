# OR15: A close misses a meeting that another proxy opened milliseconds before

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), seed 5410104 with `--answers --redundant`. It fails alike at 399e0e6e, and has not been shown on real processes.

**How it showed.** One proxy closed a meeting and opened the next. Within 10 ms the other was asked to close `current`. It answered that the first meeting was closed.

**Cause.** By reading, that proxy had heard of neither order. It learns of the new meeting from the gateway, and closes that too only if the opening's age shows it to be older than the request. An age leaves out the time in flight, so it does not.

**Fix.** A close of `current` first asks the gateway what that means. And if any stop of `current` then finds a meeting whose opening had not seen it, it mutes that meeting too, and answers with it. That covers a mute, which waits for nothing.

**Cost.** A close takes one more exchange with the gateway.

**Test.** `tests/life/test_life.py::test_nothing_happens_against_what_a_client_was_told[5410104]`, and for a mute `tests/life/test_crossing_stops.py`
