# O320: A transcript of damaged sound was called whole

State: fixed

Found by: reading the source.

**How it showed.** With ten segments lost on every server, a meeting's export said that it was not whole, but `GET M/transcript` said `"whole": true`.

**Cause.** The transcript's process read the archive without noting what it was not given.

**Fix.** It notes that as an export does. If sound is damaged, or a silent server may have more, the transcript is `lacking` and not `whole`, and its page says so. It is made anew when it is asked for 15 minutes later.

**Test.** `tests/archive/test_honest_commands.py::test_a_transcript_is_not_called_whole_if_saved_sound_is_damaged`

**Cost.** The answer has one more field. A client that asks until the transcript is `whole` must stop at `lacking` too.
