# B1, D3: A gateway that booted with its clock behind misdated every order

State: fixed

Found by: the review of 0b20f5c, in its parts on saving and on security.

**How it showed.** With the nodes off, a gateway booted an hour behind. A mute then erased 314 saved frames of two earlier
meetings, and a deletion erased nothing.

**Cause.** A gateway corrects its clock only as it comes to lead, but the proxy followed its time from its start.

**Fix.** The proxy follows only a leader, and never one that is behind the room's last order. It tells such a gateway that time,
and gives it no order to listen until it has set its clock on. An order whose time was guessed is never moved back before the
last sure time. If the guess is an earlier start's, or the gateway may have lost its date, what it would erase is in doubt. No
erasure takes another meeting's time.

A deletion of a meeting whose times were so guessed reaches over the whole of that span, so that no sound of it is passed over.

**Test.** `tests/proxy/test_destroying.py::test_no_order_is_dated_by_a_gateway_whose_clock_has_gone_back`,
`tests/proxy/test_destroying.py::test_a_mute_that_an_earlier_start_dated_by_a_guess_destroys_nothing_before_it`,
`tests/proxy/test_destroying.py::test_a_gateway_that_has_lost_its_date_does_not_move_a_guessed_mute_back_over_saved_sound`,
`tests/proxy/test_destroying.py::test_two_meetings_that_share_a_time_do_not_take_each_other`

**Cost.** A field in the gateway's report, and its endpoint `calendar`. A meeting does not close by itself while the proxy has
heard no leader since its start.
