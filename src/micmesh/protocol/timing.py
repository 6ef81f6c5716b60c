"""The latency budget: every deadline on a frame's way, derived from the 250 ms limit, the slot and the round trip.

An age counts from the capture of a frame's first sample. With a round trip (RTT) of 12 ms, in milliseconds:

      0  first sample        96  its last block is recorded, and the members send it
    160  the next block     198  a head has stopped waiting, and its frame is acknowledged if nothing is lost
    210  a head is due      234  the gateway's last moment to fall back to one microphone
    246  published          250  with the client
"""

from itertools import pairwise

from micmesh.dsp.primitives.units import FRAME_OFFSET, RATE_HZ, SLOT_S

REPLICA_SET_EVERY_S = 0.5  # the gateway names its keepers this often
REPORT_EVERY_S = 0.2  # and a keeper reports what it has synced this often

# What the budget is made of.
DEADLINE_S = 0.25  # the age at which the client must have the frame
RTT_S = 0.012  # over a clear channel of 4 Mbps; stations measure the real one, and move within the bounds below
TIMEOUT_RTTS = 1.4  # an answer comes within this, unless it is lost or queues behind a slot's signals
FILTER_S = 0.018  # a head's usual work on a slot
_CLIENT_S = 0.004  # from the gateway to a client
_REFERENCES_S = 0.016  # after a slot's end, by when the references' signals have come
_TIMEOUT_S = TIMEOUT_RTTS * RTT_S

RECORDED_AGE_S = 2 * SLOT_S - FRAME_OFFSET / RATE_HZ
NEXT_RECORDED_AGE_S = RECORDED_AGE_S + SLOT_S
EMIT_BY_S = DEADLINE_S - _CLIENT_S  # a head's frame that is not published by then is replaced by a degraded one
CLEAR_DUE_S = DEADLINE_S - 0.025  # then the promised frame stands in for a clear one that has not come
LIVE_AGE_S = DEADLINE_S + 0.05  # an older frame is late whatever is done, so nothing hurries for it

# The gateway falls back one timeout before a due age, within (earliest, latest) bounds.
FALLBACK_DUE_S = EMIT_BY_S - _CLIENT_S  # a late frame is worse than a degraded one
FALLBACK_AGES_S = (FALLBACK_DUE_S - 3.5 * RTT_S, EMIT_BY_S - RTT_S)
LATEST_FRAME_AGE_S = FALLBACK_AGES_S[1] + RTT_S / 3  # a head's frame is still taken: a quick quorum would do
LATEST_NACK_AGE_S = FALLBACK_AGES_S[1] - _TIMEOUT_S - RTT_S  # for the first NACK, so that a second fits
# With a silent head it does so sooner, to have its acknowledgements before the signals after next fill the channel.
HEADLESS_DUE_S = NEXT_RECORDED_AGE_S + SLOT_S - _TIMEOUT_S
HEADLESS_AGES_S = (RECORDED_AGE_S + FILTER_S + 2 * RTT_S, HEADLESS_DUE_S - _TIMEOUT_S)
# Silent frames share a datagram, sent just before the next signals or with the next reserves.
SILENCE_AGES_S = (NEXT_RECORDED_AGE_S - RTT_S - 0.002, NEXT_RECORDED_AGE_S + _REFERENCES_S)
# From when to when a fallback is replicated as a reserve, ahead of the head's frame.
RESERVE_AGES_S = (RECORDED_AGE_S + _REFERENCES_S, RECORDED_AGE_S + _REFERENCES_S + RTT_S)

# A frame with a splice-sensitive end waits for its microphone's next frame. Between the last two of these ages there is
# time to have a degraded frame acknowledged instead.
SPLICE_GIVE_UP_AGE_S, SPLICE_TOO_LATE_AGE_S = EMIT_BY_S - 2.3 * RTT_S, EMIT_BY_S - 1.7 * RTT_S
SPLICE_NACK_AGE_S = SPLICE_GIVE_UP_AGE_S - _TIMEOUT_S - RTT_S

# A head counts from the end of the frame's last block. Its budget covers waiting for signals, and the frame's three
# hops: to the gateway, to the keepers and back. The rest is left for the gateway's own repairs.
HEAD_BUDGET_S = EMIT_BY_S - RECORDED_AGE_S - FILTER_S - 2.5 * RTT_S
HEAD_DUE_S = EMIT_BY_S - RECORDED_AGE_S - 3 * RTT_S  # a later frame has no time left for a busy radio or gateway
HEAD_STALE_S = FALLBACK_AGES_S[1] - RECORDED_AGE_S - RTT_S / 2  # a later one could not be on time, so it is skipped

LAST_CALL_EVERY_S = RTT_S / 3

_IN_ORDER_S = (
    RECORDED_AGE_S,
    *RESERVE_AGES_S,
    HEADLESS_AGES_S[0],
    SILENCE_AGES_S[0],
    NEXT_RECORDED_AGE_S,
    SILENCE_AGES_S[1],
    SPLICE_NACK_AGE_S,
    RECORDED_AGE_S + HEAD_BUDGET_S,
    FALLBACK_AGES_S[0],
    LATEST_NACK_AGE_S,
    HEADLESS_DUE_S,
    SPLICE_GIVE_UP_AGE_S,
    SPLICE_TOO_LATE_AGE_S,
    RECORDED_AGE_S + HEAD_STALE_S,
    FALLBACK_AGES_S[1],
    LATEST_FRAME_AGE_S,
    FALLBACK_DUE_S,
    EMIT_BY_S,
    DEADLINE_S,
    LIVE_AGE_S,
)
assert all(earlier < later for earlier, later in pairwise(_IN_ORDER_S)), "the latency budget is out of order"


def last_calls_s(captured_at: float, round_trip_s: float) -> tuple[float, float]:
    """From when to when a gateway that may be deaf asks blind, so that some answer comes just before the deadline."""
    return captured_at + EMIT_BY_S - 1.7 * round_trip_s, captured_at + EMIT_BY_S - 0.7 * round_trip_s
