# X12: A successor's first frames are misdated if the announcement has gone

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-850002-at-dfdfa36), with seed 850002.

**How it showed.** In [the check of seed 850002](../promise-checks.md), a gateway was away for 43 s, and the nodes rebooted, one half at a time. The first 4 s of three successors, 191 frames, had a
`captured_at` that was 10.0 to 11.1 ms late, where the audit allows 10. The error shrank steadily towards the present. On virtual time, three rooms under such faults were out by 1 to 3 ms, and by
the same at 0b20f5c. After an outage of 200 s, one of two was out by 17 ms.

**Cause.** Room time outlives such reboots, but the announcement does not. `Inheritance._take_unannounced` then goes on from the archive or the journal, and `rebased` replaces the date that the predecessor gave with
what the gateway's own clock says of that slot. That clock has just been set, and its error of rate is multiplied by the length of the outage: here about 250 ppm, by 44 s.
By reading, an error of over 32 ms would also choose the wrong slot, and skip or repeat a frame. [Y14](Y14-sound-from-before-any-gateway-is-misdated.md) is of the same kind.

**Fix.** If the time base is older than the stream's last frame, and the two fit, that frame keeps its date (`calendar.placed`). Its slot comes from the journal, or else from the nominal rate, and not
from the young clock. After the outage of 200 s, frames are now out by at most 3 ms, with the gateway's disk or without, where it was 17; after 700 s, with its disk, too.
With no journal the nominal rate at first chose the wrong slot: after 25 minutes, two rooms were 128 ms out for minutes on end (84 and 111 before any fix). So after 160 s, in which drift can come to half a slot,
the past waits until the gateway knows its rate, as in [Y14](Y14-sound-from-before-any-gateway-is-misdated.md), and its talker is live meanwhile. One of those rooms was run again, and is within 2 ms.
To put off the whole takeover was tried first, and fetched the outage twice after a restart.
If that gateway restarted within those 25 s, its successor went by the first guess, and so did Y14's. An announcement now says which owed sound is undated, and the successor waits in its turn.
The wait was at first 25 s for any past, and the test with an empty disk had been made to wait that much longer. A past is now dated as soon as the drift's standard deviation comes to 2 ms over its age, and the test has its first 8 s again.

**Test.** `tests/gateway/test_owed_sound.py::test_a_successor_is_dated_truly_though_the_nodes_have_rebooted_in_turn_in_a_long_outage`, and the two after it. They are slow.
The restart has `::test_a_past_that_waits_to_be_dated_is_dated_truly_though_its_gateway_restarts_meanwhile`.

**Cost.** With no journal and no announcement, the sound of an outage of over 160 s begins to come some seconds later, at most 25, and up to a second of it may come twice, at a plain link. Each restart in that time begins that wait again. A frontier has one more byte.
