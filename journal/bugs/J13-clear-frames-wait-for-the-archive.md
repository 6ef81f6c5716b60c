# J13: After a takeover, clear frames waited for the archive

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** Clear frames were up to 1.7 s old after takeovers, and `mix-clear` was silent meanwhile.

**Cause.** The gateway removed `saved=` from a clear client's query, which means that it is unknown, and not that none is lacking.

**Fix.** It sets an empty `saved=`.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_of_the_clear_signal_resumes_after_a_takeover_without_reading_the_archive`

**Cost.** None.
