# U7: The word list replaced other words in scripts with vowel signs

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** With the name सीता listed, "वे सात बजे सोते हैं" became "वे सीता बजे सीताे हैं".

**Cause.** Words were compared by their letters and digits. Devanagari, Thai and many other scripts write their vowels as marks, so only the consonants counted.

**Fix.** Marks are part of a word, wherever words are compared.

**Test.** `tests/client/test_recognisers.py::test_near_misses_are_respelt_from_the_word_list`.

**Cost.** The extra `captions` needs `regex`.
