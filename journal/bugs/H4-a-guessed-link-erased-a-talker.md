# H4: A guessed link overruled a name, or erased another person

State: partly fixed

**How it showed.** A wrong `same_talker` made Bob's words Ada's. If Ada was erased, before or after it, all of Bob went too.

**Cause.** The proxy applied every link, and the search for speech followed the archive's links.

**Fix.** A link between talkers whom staff have told apart is ignored. An erasure covers the streams that were listed as the
talker's, and those that go on from them at a takeover. A stream that only a link gives to an erased talker is withheld, and is
in doubt until a person decides.

Still open: if a wrong link joins an unnamed talker to another before the order, they are listed as one, and the order takes both.
Doubting every linked stream was considered. Each unmute makes such links, so nearly every erasure would wait for a person, against the promise that
a talker's listed streams go. What is left to try is to let staff split a talker, and to show the linked streams in the preview.

**Test.** The expected failure `tests/proxy/test_destroying.py::test_a_wrong_link_from_before_the_order_does_not_erase_an_unnamed_talker`,
`tests/proxy/test_destroying.py::test_a_link_by_the_voice_never_widens_an_erasure`,
`tests/proxy/test_destroying.py::test_a_link_does_not_overrule_two_names_and_a_number_is_never_given_again`

**Cost.** A stream that is rightly recognised late now waits for a person.
