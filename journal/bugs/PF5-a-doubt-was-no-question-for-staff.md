# PF5: A doubt was put in terms that staff could not answer

State: fixed

Found by: a review of the pages at f19b7a90, in Chromium

**How it showed.** The notice named a command, stream ids and UTC stamps. Hear on another talker said that they had no line.

**Cause.** The page showed the sentence that was written for the command.

**Fix.** A meeting has `doubt_details`, from which the page words each doubt with the transcript's times and names. Hear says that the sound is withheld.

**Test.** `tests/proxy/test_pages_after_an_erasure.py`

**Cost.** None.
