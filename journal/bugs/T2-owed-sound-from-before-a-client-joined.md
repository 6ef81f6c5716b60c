# T2: A resumed client missed owed sound from before it had joined

State: fixed

Found by: not recorded; it showed in the stubbed audit.

**How it showed.** In room 800 of the stubbed audit, a stream of past sound was published after a client had joined, and the gateway died. The client got its links and no frame.

**Cause.** A later gateway knew only when that stream was captured, and took it for one that had ended before the client came.

**Fix.** The archive's summary says when each stream was first published.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_gets_sound_from_before_it_joined_that_was_published_while_it_was_away`

**Cost.** One more number for each stream in a summary. Older summaries are read as before.
