# J3: A page that had lost the proxy said "Muted" and "all is well"

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** The page lost the proxy and a colleague unmuted. After 12 s it still said both.

**Cause.** No request had a time limit, and a failed one left the last answer on the screen. The pages also showed a meeting's
order as if it were its effect: "Listening" with no gateway, and "all is well" with a mute unconfirmed.

**Fix.** A status is good for 4 s, by the date, so that a laptop's sleep counts. Then only the Mute button and a red notice stay.
One function, `stateOf`, gives a state only if the gateway bears it out. The page Nodes and the buttons have time limits too.
Every socket is reopened after 7 s of silence in which messages were due, which is the pages' half of I5.

**Test.** `tests/proxy/test_pages_under_faults.py::test_a_page_that_has_lost_the_proxy_says_neither_muted_nor_well`,
`tests/proxy/test_pages_under_faults.py::test_the_staffs_pages_claim_no_state_for_a_room_whose_gateway_is_away`,
`tests/proxy/test_pages_under_faults.py::test_all_is_not_well_while_a_node_has_not_confirmed_a_mute`,
`tests/proxy/test_pages_under_faults.py::test_the_rooms_sound_returns_after_its_connection_died_unannounced`,
`tests/trust/test_fleet_page.py::test_a_list_of_nodes_leaves_the_screen_when_the_proxy_freezes`

**Cost.** One failed poll blanks the page for a second. What a page shows can still be 4 s old.
