# I4: What the other side of a split room saved of a mute stayed in the archive

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** The proxy was with the new leader when the room was muted. The old one saved 15 s of the mute. With one
node off, all of it stayed in the archive, and a client was sent it.

**Cause.** The proxy erased only when every node had confirmed, or when the gateway that it followed changed. A gateway
withheld only what it had been told was to be erased.

**Fix.** A gateway that is told of a stop withholds all that follows it, with no margin: a first trial left one second, and a
client was sent that. The proxy also erases when any gateway's term changes, when the other gateway is not known to stand by,
and whenever the archive shows a later frame. So the other gateway need never answer again.
The proxy also leaves the stop in the archive, so a gateway that can still save learns of it there, and mutes its nodes.

**Test.** `tests/field/test_site_mutes.py::test_what_the_other_gateway_saved_of_a_mute_is_erased_though_a_node_is_off`,
`tests/field/test_site_mutes.py::test_what_the_other_gateway_saves_of_a_mute_is_erased_though_it_never_answers_again` and
`tests/proxy/test_missed_mutes.py::test_what_is_saved_while_a_mute_is_on_its_way_is_erased_however_short_that_is`.

**Cost.** More tombstones: up to one every 30 s while a gateway goes on saving. That sound is in the archive for up to 30 s,
where the archive's own token can read it. A gateway's report has a new field, and so have the archive's rules.
A gateway that has learned of a mute from the archive stays muted until the proxy reaches it.
