# I8: After a missed mute, the alarm that saving is behind never cleared

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** It stayed in a closed room with everything saved, and would have hidden a true one.

**Cause.** A frame that is erased before it is saved gets no `saved`, and the monitor counted it for ever.

**Fix.** The monitor counts no more than the gateway's writer still holds.

**Test.**
`tests/trust/test_status.py::test_saving_is_not_said_to_be_behind_for_frames_that_were_erased_before_they_were_saved`

**Cost.** None.
