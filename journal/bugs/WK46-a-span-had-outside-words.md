# WK46: A span's transcript had corrected words from outside it

State: fixed

Found by: a reading of the documents, at 7da82d50

**How it showed.** In a line with a long pause, a corrected name that was said at 7 s was in the span from 0 to 5.

**Cause.** Corrected words shared out their line's time by their letters.

**Fix.** A word that stays keeps its time. A new one counts only if all that it replaced is within the span.

**Cost.** A line that was typed anew from end to end has no words in a span that cuts it.

**Test.** `tests/archive/test_corrected_exports.py`
