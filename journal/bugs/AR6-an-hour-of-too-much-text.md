# AR6: An hour with over 8 MB of text could not be read

State: fixed

Found by: a tester of transcripts, by reading

**How it showed.** Real servers took 9 MB of lines, and then each reading said "the mover does not answer".

**Cause.** A mover's reply was one message.

**Fix.** Any reply comes in pieces of 2 MB.

**Cost.** None. Old readings still stay in the hour's object.

**Test.** `tests/archive/test_large_answers.py::test_an_hour_with_more_text_than_a_message_holds_is_read`
