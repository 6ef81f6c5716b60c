# O206: An export could have a missed mute that keepers had just handed over

State: fixed

Found by: its developer, while mending N351, on virtual time.

**How it showed.** A missed mute lay in a blind span, and keepers handed over a stream of it late. For up to 10 s nothing refused an export, a clip or a transcript of that meeting.

**Cause.** Gateways withhold a span that is watched, but those three read the archive. The proxy looked for such sound only every 10 s.

**Fix.** It looks before each of them too.

**Test.** `tests/proxy/test_replaced_proxies.py::test_no_export_has_a_missed_mute_that_keepers_have_just_handed_over`.

**Cost.** One look at the archive for each watched span.
