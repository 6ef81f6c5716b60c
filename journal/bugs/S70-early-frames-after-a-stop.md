# S70: Frames that were stored early after a mute or a close stayed in the archive

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#the-doors-a-second-time) of access, mutes and erased sound.

**How it showed.** On virtual time, a gateway that the proxy did not reach stored frames from after a stop early, and never saved them. Two minutes later they were still on every server.

**Cause.** The proxy watched for sound from after a stop only in the archive's summary, which has only saved frames.

**Fix.** It also looks at what the archive has of the time since the stop.

**Test.** `tests/proxy/test_pauses.py::test_what_is_stored_early_after_a_stop_is_erased_though_it_is_never_saved`.

**Cost.** One more listing of the archive at each look, which in a closed room is every 30 s. That was not measured.
