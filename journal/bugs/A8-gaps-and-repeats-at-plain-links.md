# A8: Plain links hid gaps and repeats

State: fixed

Found by: the review of 0b20f5c, in its check of the promises.

**How it showed.** Talkers went on under plain links after holes of 2 to 16 s. A refetch gave a client 4.4 s again for 5 destroyed frames.

**Cause.** A talker whose stream had ended, as when the plans lost them or room time began anew, went on at the present. So did one who was born out
of range over 30 s before, or in another time base. And holes up to 10 s apart shared one refetch, to keep the announcement short.

**Fix.** The sound between a talker's last stream and their next is owed. A stream that was born out of range is fetched from its birth, or from the
start of the gateway's absence. Holes share a refetch only while it repeats at most 15 frames. A successor in doubt may still repeat any length, which
listeners drop (C5). The room that first showed the holes was of real processes, and does not play the same way twice, so these causes were found with
the explorer (brief seeds 730102 and 730403, lasting seed 330907).

**Test.** `tests/gateway/test_owed_sound.py::test_a_talker_whom_the_plans_lose_for_a_while_goes_on_with_no_gap`,
`::test_a_talker_who_began_among_nodes_that_were_cut_off_for_long_is_fetched_whole`, and
`::test_the_sound_of_a_few_scattered_frames_is_fetched_again_without_all_that_lies_between_them`.

**Cost.** More short streams after faults, and the air to fetch them. Not measured.
