# Y13: The explorer hid a wrong `end`, and raised two false alarms

State: fixed

Found by: [an attack on the fixes](../attacks.md#takeovers-and-owed-sound) of takeovers and owed sound.

**How it showed.** A planted gateway that ended every stream that it took over passed. Split seed 741048 never closed, and in brief seed 742048 the client
lacked 14 `saved`.

**Cause.** For Y2, the explorer's client dropped the `end` of any earlier term's stream that was taken over. The explorer waited for the gateway that had
come to lead last, though its term was the lower. And its client read history only once, so it missed what a replaced gateway saved afterwards.

**Fix.** The client drops or holds back only an `end` that a gateway which it did not follow has published. It takes such a gateway's `saved`, which the
live API finds in history. The explorer waits for the highest term.

**Test.** `tests/lab/test_fuzz.py::test_the_explorer_catches_the_lack_of[silence about a stream that is taken over]`, those two seeds in the same file, and
`tests/gateway/test_both_sides.py::test_a_client_is_told_of_frames_that_a_replaced_gateway_saves_after_it_has_resumed`.

**Cost.** None.
