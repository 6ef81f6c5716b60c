# WK55: `micmesh host` could not give its cards' delay

State: fixed

Found by: a reader of the promises, at 7da82d50.

**How it showed.** The manual says to give alike cards `--card-delay-ms 0`, since [the guess can be wrong](G8-the-survey-misfires.md). `micmesh host` is meant for alike cards, and had no such option.

**Fix.** It has, and passes it to its nodes. It still has no `--caution` or `--rests`, which keep no promise that the defaults break.

**Cost.** One option.

**Test.** `tests/test_host_card_delay.py`
