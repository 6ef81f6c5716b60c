# KU21: With no fault, a room can offer over 4 Mbps for a second

State: partly fixed

Also: VE5

Found by: a reader of the known bugs, and a run of the whole venue

**How it showed.** [Six receptions](../filtered-signals.md) passed 3,800 kbps. Some seconds of the venue offered 4,465, where 4,000 are allowed.
Four of eight development receptions passed 4,000 within their first 8 s.

**Cause.** Nothing measured the rate in time. Rate control saw only a queue, which forms once the channel is full, and the repairs' budget kept 400 kbps however full it was.
A crowd's fine signals leave little air, and each new talker's first words then took up to 1,000 kbps with their replication and acks. The queue made frames late.
Each of their fallbacks was two fine signals, too long for a datagram. The gateway coded it anew, so it had to send it to the keepers whole.

**Fix.** The gateway [meters the air](../air-ceiling.md), and hedges, repairs and the senders' rates give way in turn. Keepers code such a fallback anew for themselves.

**What is left.** With 20% of its time stolen, reception 710009 of `benchmarks.stalled_rooms` has still offered 4,045 kbps, where it offered 4,262.
At 0bc63aca, five draws of its stalls peak at 3,767, 3,972, 3,750, 3,675 and 3,663 kbps. So the margin is thin. Four of those seconds begin at about 42.6 s, as does that of 4,056 at acfed589, which lacked the rule for a saturated radio.
In that one, fine signals go from about 300 to 780 kbps, while frames take 690. The heads then ask again, and repeated signals take 1,300 and 980 kbps in two tenths of a second. That is over before the room can be told.
Holding repeats back while the air is tight might mend it, and was not tried. There is no test, since no scripted trigger was found.

**Test.** `tests/gateway/test_air_ceiling.py`, whose two rooms offered 4,721 and 4,062 kbps without the fix. `tests/protocol/test_air_meter.py`, and
`tests/node/test_keeper.py::test_a_fallback_that_was_coded_anew_need_not_cross_the_air_again`.

**Cost.** A crowded room changes its congestion level more often while its talkers are being found. The journal's page has what is known of its gain. A heartbeat is a byte longer.
