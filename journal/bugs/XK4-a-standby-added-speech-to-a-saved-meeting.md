# XK4: A standby added repeated speech to a meeting that was closed and saved

State: fixed

Found by: a tester of the core. An earlier one had seen a nameless remark come 3 s after `saving` had ended, also just after a kill of the leader.

**How it showed.** The leader died within about 10 s of a close. The meeting had been called saved, with 2 talkers, and then listed 5. The new nameless streams repeated first and last words (4 of 4).

**Cause.** A successor judges the last 8 s again. A standby has no journal of what was carried, so it guesses by the present plan, whose groups a close has ended.

**A first fix.** It looks for no remark in a span that a proxy has called saved. The room's facts say which those are.

If the leader died between the close and that moment, the standby still guessed. To take any stored stream of that time for a carrier would lose a true remark under another talker, so that was not tried.

**Fix.** A successor [reads from the archive](../one-reconciler.md#what-a-predecessor-had-published) which frames were published, and guesses nothing.

**Cost.** A remark from before a takeover waits until the rescue is over, and while the archive is away.

**Rerun of the first fix.** The tester's script added nothing to either of its meetings, in one run. A first version went only as far as the last announcement, and added one stream.

**Test.** `test_a_standby_does_not_repeat_the_last_words_of_a_meeting_that_has_just_closed`.
