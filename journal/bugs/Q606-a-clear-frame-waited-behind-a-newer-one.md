# Q606: A clear frame came late, because it waited behind a newer one

State: fixed

Found by: a run with loudspeakers as real processes, in which 0.9% of the clear frames were late, and no promised frame.

**Cause.** A client's events keep their order, and each frame waited for its clear version until 225 ms after its own capture. Another stream's frame of the slot before can be published just after it, and was then 289 ms old.

**Fix.** The gateway looks at what is queued behind a waiting frame. That frame waits only as long as every frame behind it can, unless that one is late already.
`lively` with a presenter's loudspeakers, 45 s on three cores, twice each in turn: 12 and 24 of about 4,800 clear frames were late before, and 2 and 0 after.

**Test.** `tests/gateway/test_clear.py::test_a_frame_waits_for_its_clear_version_unless_that_makes_one_behind_it_late`.

**Cost.** The waiting frame goes as a stand-in. Those runs could not measure that: 623 and 824 frames of speech were stand-ins before, and 627 and 1,004 after.
