# XK2: A client that joined while the room's date was ahead got no frame once that was mended

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** A new room's gateway started an hour ahead, and clients connected. No meeting was held, and the clock was mended. Of the next meeting's 427 frames, three clients that had resumed by themselves got none, and no error.

**Cause.** They resumed with the `since=` that `joined` had given them, which was now in the future. So they were owed no stream for an hour.

**Fix.** Nobody can have joined after the present. Such a client is given a date before all that it may lack, in a new `joined`, so that its place holds once true time has passed the wrong date.
[YO4](YO4-a-mended-date-skipped-a-gateway.md) says which date. In the same case all three clients now got 433 frames of 433.

**Left open at first.** A client that did not connect once before the wrong date had passed missed the streams that ended by then. Its query is the very one of a client that truly joined at that date, so only a `joined` that also named its calendar could tell them apart.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_joined_under_a_date_that_was_then_mended_gets_every_later_stream`, and the three after it.

**Cost.** `joined` can now come on a resume. The Python client already took it there.

## The last fix

`joined` names its gateway's term, and the client gives it back as `term=`. Every stream of a later term is owed, whatever its date. See [positions](../positions.md).
Without `term=`, the client's streams and epoch show the term. A client of 0.4.1 that has had neither a frame nor a plan shows nothing, and needs the upgrade.

**Test.** `tests/gateway/test_positions.py::test_a_later_gateways_streams_are_owed_though_its_clock_dates_them_before_the_client_joined`, and the former expected failure.
That had mended the clock within one term, which no gateway does. It now joins under the wrong clock, restarts the gateway, and also asks for every plan.
