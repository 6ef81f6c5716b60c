# KU1: Erasing a linked remark by its id destroyed the talker to whom the room had linked it

State: fixed

Found by: a reader of the known bugs, and shown on real processes by a tester of access.

**How it showed.** `DELETE M/talkers/STREAM` with a nameless remark's id destroyed 174 and 429 saved frames of another stream. The remark itself was only withheld.

**Cause.** The handler heeded the stream in the path only for a talker who `is_guessed`, and a linked remark does not make one so. The order then went by the talker, less their remarks.

**Fix.** [One function](../what-an-erasure-names.md) says what an order names. A stream in the path is always named. It brings the talker's other streams only if no guess has joined it to them. The page had the converse fault: it named a talker's linked remarks unasked. Each now has a box in the same question.

**Cost.** The linked talker is in doubt until a person decides, and their name has to be typed again.

**Test.** `tests/proxy/test_what_an_erasure_names.py`, and `tests/proxy/test_erasing_on_the_page.py`, in Chromium.
