# I6: A room could not be muted, though the proxy reached its standby

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** The leader's wired link was out, and its radio worked, so the standby never took over. A mute got 503, and
no node learned of it.

**Cause.** The proxy talked only to the gateway that it followed.

**Fix.** The proxy tells the standby too, which tells the nodes. While the leader does not answer, the standby's count of the
nodes confirms a mute, and the answer is 200.
A leader that is of no use now also gives way to its standby, which is Y1.

**Test.** `tests/proxy/test_missed_mutes.py::test_a_mute_is_confirmed_through_the_standby_when_the_leader_does_not_answer`
and `tests/field/test_site_mutes.py::test_a_room_whose_leader_has_lost_the_wired_network_is_muted_through_its_standby`.

**Cost.** Four more requests a second for each room with a standby. Such a mute is answered after 0.8 s, the time that the
leader is given.
