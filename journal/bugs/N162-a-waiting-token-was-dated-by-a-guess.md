# N162: A token of unknown date heard the past if its client was waiting when the gateway first answered

State: fixed

Found by: a tester of N132's fix, with real processes.

**How it showed.** A slow proxy made an `audio` token before its gateway answered, and a client connected at once. It later got 701 of the 818 frames from before the token's issue.

**Cause.** Such a token counts from its first use, and that was dated by the proxy's guess at the room's clock.

**Fix.** It gets 503 until a gateway has told the time.

**Test.** `tests/proxy/test_stepped_clocks.py::test_a_token_of_unknown_date_is_not_dated_by_a_guess_at_the_rooms_clock`

**Cost.** Its client must try again, as the Python client and the pages do.
