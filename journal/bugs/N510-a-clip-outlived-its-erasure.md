# N510: A clip that was being downloaded arrived whole after its talker's erasure

State: fixed

Found by: a tester of O263's fix, with real processes

**How it showed.** A slow reader got 806 KB of a talker's clip after their erasure was answered, the last 41 s after it. A slow player of the mix got earlier sound too.

**Cause.** [O263](O263-a-slow-reader-got-erased-sound.md)'s resets covered only the connections that go to a gateway.

**Fix.** Clips and Ogg outputs are reset in the same way. What the kernel holds of an export that is cut short still arrives, which is part of O263.

**Test.** `tests/proxy/test_slow_readers.py::test_an_erasure_takes_back_a_clip_that_is_being_downloaded`.

**Cost.** A clip or a player that is behind is cut at any erasure in its room, and must ask again.
