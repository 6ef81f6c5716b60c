# M1: Erasing a talker just after an outage took everyone's unsaved speech

State: fixed

Found by: not recorded.

**How it showed.** The archive had been away. An order to erase a talker was carried out as soon as it was back, before the
keepers had handed over, and took all of that time from every stream.

**Cause.** The search takes whatever the archive lacks for the talker's speech. The guide said to wait, but a pending order did
not.

**Fix.** The gateway reports from when saving is behind, and the search waits until that is after the order's time.

**Test.** `tests/proxy/test_destroying.py::test_erasing_a_talker_waits_for_what_an_outage_has_left_unsaved`

**Cost.** Erasing a talker now needs the room's gateway to lead, and so its nodes to be on. Meanwhile the order gets 503, and
the talker's own streams are withheld.
