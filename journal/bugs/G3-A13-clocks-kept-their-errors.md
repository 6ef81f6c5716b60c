# G3, A13: A clock kept its error for ever

State: partly fixed

**How it showed.** A minute after 45 s of random faults, 15 rooms of 100 had clocks 2 to 4.4 ms apart, and audits had `order_jump` of up to 4.9 ms. A
gateway that had been cut off for 30 minutes stayed 62 ms ahead.

**Cause.** While it coasts, a follower takes any error for a change of the radio's delay, and nothing took that out again.

**Fix.** A follower that disagrees by 0.8 ms asks for a round trip, and slews the error away once one has met no queue. Over 3 ms it gives up its
time, unless its signal is in use: a step would then make a stream jump for certain, so up to 10 ms are slewed, in 10 s. After five minutes alone it
finds room time afresh. None of those 100 rooms now ends apart, and nodes are over 2 ms apart for 268 s in all, where it was 625. **Open:** clocks
still part during a spell of slow radio and for some seconds after it, while no round trip can show the error. A stricter test before a node locks did
not help. The audits were not played again.

**Test.** `tests/protocol/test_timekeeper.py::test_a_gateway_that_was_cut_off_for_half_an_hour_finds_room_time_again`, and the two after it. Case `1`
of `::test_nodes_that_boot_while_the_radio_is_slow_do_not_keep_that_error` is the expected failure

**Cost.** A question every 2 s from each station in doubt. A station that gives up its time is away for about half a second.
