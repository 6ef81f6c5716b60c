# X84: The last captions before a mute leave the screens when the gateway is replaced

State: fixed

Found by: [the check of the promises](../promise-checks.md#the-checks-of-04), seeds 960012 and 960013.

**How it showed.** A room was muted in mid-phrase, and its gateway obeyed at once. About 90 s later the gateway restarted. The lines that had ended at the mute then left every screen, and did not come back. The transcript kept them.

**Cause.** The new gateway knows only that the mute came after some moment, which may be 0.2 s early. `hidden._counts` hides words from that moment on, because the take is the newest gateway's, though that take has no sound.

**Fix.** A stop hides no words for a take that has no stream and no saved sound, and ends within a second of the stop's floor. Any other take of the newest gateway still counts, since its sound may be unsaved.

**Test.** `tests/proxy/test_last_words_before_a_mute.py::test_it_stays_on_the_screens_whether_or_not_the_gateway_is_replaced`
