# E3, E4: A network that went away ended every node, and a new interface left a station deaf

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** With the link down for 6 s all nodes exited, and a gateway that restarted meanwhile ended `micmesh host`. After an interface was made anew, no frame came again.

**Cause.** Joining a group without a network was taken for bad input. Memberships and the sender's interface were set only once.

**Fix.** A failure to join is only loss. Each second the radio looks its interface up and joins again. A socket keeps the memberships of interfaces that have gone, and can have 20, so a full one is opened anew. The host ends only for a server's first start.

**Test.** `tests/field/test_multicast.py::test_a_station_outlives_a_network_that_is_down_for_a_moment`, `test_a_station_hears_again_however_often_its_interface_is_made_anew`, `test_the_host_outlives_a_gateway_that_restarts_while_the_network_is_down`

**Cost.** A few dozen system calls a second. A station still needs its network to start, and the host tries a node again after 30 s.
