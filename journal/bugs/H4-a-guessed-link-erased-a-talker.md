# H4: A guessed link overruled a name, or erased another person

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** A wrong `same_talker` made Bob's words Ada's. If Ada was erased, before or after it, all of Bob went too.

**Cause.** The proxy applied every link, and the search for speech followed the archive's links.

**Fix.** A link between talkers whom staff have told apart is ignored. An erasure covers the streams that were listed as the
talker's, and those that go on from them at a takeover. A stream that only a link gives to an erased talker is withheld, and is
in doubt until a person decides.

At first a wrong link from before the order still took both, since the two were listed as one. Now a talker remembers that the
mesh has joined their streams. An order then destroys only those that it names, and each of the others becomes a talker again, withheld
and in doubt. Not even the first stream is sure, since whoever gave the name may have heard any of them. The page plays a line of each
stream, and asks. An older folder does not say who joined a talker's streams, so there they all count as guessed. An order that was given twice still took the first stream: see [M30](M30-an-erasure-given-again.md).

**Test.** `tests/proxy/test_destroying.py::test_of_streams_that_the_mesh_has_joined_only_those_go_that_a_person_names`,
`tests/proxy/test_destroying.py::test_a_wrong_link_from_before_the_order_does_not_erase_an_unnamed_talker`,
`tests/proxy/test_destroying.py::test_a_link_by_the_voice_never_widens_an_erasure`,
`tests/proxy/test_destroying.py::test_a_link_does_not_overrule_two_names_and_a_number_is_never_given_again`

**Cost.** A stream that is rightly recognised late now waits for a person. After a mute, most talkers have joined streams, so
erasing one takes a second step, and a script must name the streams. While a stream is in doubt, what leaked of that voice into
other streams is still served by the live API, as in [Q10](Q10-a-waiting-erasure-leaves-the-voice.md). A person who names a stream unheard can still erase the wrong voice.
