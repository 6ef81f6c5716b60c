# CN8: A meeting's last phrase got no final caption

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** The chair closed a meeting a second after speaking. Readers kept a draft that lacked the last words, though the transcript was right.

**Cause.** The proxy cancelled the recogniser, and reset its readers, as soon as the meeting was no longer open.

**Fix.** While a room has readers, its recogniser runs on after the close: for 1.5 s, or for up to 10 s while a phrase awaits its line. The next opening or a deletion ends that at once.
Only those who were reading get these lines. The meeting's code admits nobody new, and a new reader with a token waits for the reset.

**Test.** `tests/proxy/test_last_words_before_a_close.py`.

**Cost.** Readers learn of a close 1.5 to 10 s later. A meeting that is opened within those seconds still cuts the last one's phrase.
