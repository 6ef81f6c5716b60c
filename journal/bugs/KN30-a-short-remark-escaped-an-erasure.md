# KN30: A remark of under 2 s over the loudspeakers escaped its talker's erasure

State: fixed

Found by: a reader of the journal, at 7da82d50.

**How it showed.** It was read, and not played: [H106](H106-a-remark-under-the-loudspeakers.md)'s fix links nothing to such a stream, and an erasure went by links.

**Fix.** An erasure now holds the voice of every talker of a few words against the erased one's. A remark that sounds like theirs is withheld, and put to a person.

**Cost.** The remark is still a talker of its own. One whose voice is misjudged stays.

**Test.** `tests/proxy/test_erasing_remarks.py::test_a_talker_of_a_few_words_is_put_to_a_person_if_they_sound_like_the_erased`
