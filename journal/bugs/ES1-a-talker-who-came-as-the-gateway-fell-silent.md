# ES1: A talker who came as the gateway fell silent could be in no stream

State: fixed

Found by: [the explorer](../who-leads.md#the-explorer), with `--stalls` and seed 411042 at 6c43d320. Scripting that showed the second case.

**How it showed.** A talker came during a takeover of 1.5 s, and left about 1.5 s after it. Their 2.8 s were in no stream. A pause or a partition of the gateway did the same.
And a talker who was found in the first 0.75 s of a longer partition, and left before it ended, had no stream however long they spoke: 6 s in the test. Release 0.5.0 has both.

**Cause.** A stream that is over 1 s old when the gateway first hears of it is on probation for 1.5 s. If it ends in that time, it is fetched only if it was born in missed slots.
But only a silence of over 2 s counted as missed. And it was counted from when the plan had grown stale, which is 0.75 s after the coordinator was last heard.

**Fix.** A silence begins when the coordinator was last heard. One of over 0.75 s is a lapse, which is remembered for 3 s. It becomes missed as soon as a plan ends a talker who had no stream.
To read the logs after every lapse would be simpler, but old frames wait for that reading, and so most slow takeovers would have. That was not tried.

**Test.** `tests/gateway/test_outages.py::test_a_talker_who_came_as_the_gateway_fell_silent_is_fetched_once`. All five cases fail without the fix. Seed 411042 passes at 6c43d320 with it.

**Cost.** If the stream that ends was a duplicate that was born in the lapse, its speech comes twice.
