# H4: A guessed link overruled a name, or erased another person

State: fixed

**How it showed.** A wrong `same_talker` made Bob's words Ada's. If Ada was erased, before or after it, all of Bob went too.

**Cause.** The proxy applied every link, and the search for speech followed the archive's links.

**Fix.** A link between talkers whom staff have told apart is ignored. An erasure covers the streams that were listed as the
talker's, and those that go on from them at a takeover. A stream that only a link gives to an erased talker is withheld, and is
in doubt until a person decides.

**Test.** `tests/proxy/test_destroying.py::test_a_link_by_the_voice_never_widens_an_erasure`,
`tests/proxy/test_destroying.py::test_a_link_does_not_overrule_two_names_and_a_number_is_never_given_again`

**Cost.** A stream that is rightly recognised late now waits for a person. A wrong link between two unnamed talkers still lists
them as one, so hear a talker before erasing them.
