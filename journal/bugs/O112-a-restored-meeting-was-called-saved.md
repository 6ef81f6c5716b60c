# O112: A restored meeting was called saved on nobody's word

State: fixed

Found by: a developer, by reading.

**How it showed.** On virtual time, a meeting was closed while its gateway was away, and the folder was restored from before that. The register closed it again, but it did not wait for saving, so an export would have been called whole.

**Cause.** Only a mute of an open meeting began that wait. A proxy that finds later orders stops the room in another way.

**Fix.** That begins the wait too.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_a_restored_meeting_that_the_register_closes_is_not_called_saved_before_a_gateway_says_so`.

**Cost.** None.
