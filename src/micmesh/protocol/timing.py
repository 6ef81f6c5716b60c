"""The latency budget: every deadline on a frame's way, derived from the 250 ms limit, the slot and the round trip.

An age counts from the capture of a frame's first sample. With a round trip (RTT) of 12 ms, in milliseconds:

      0  first sample        96  its last block is recorded, and the members send it
    160  the next block     198  a head has stopped waiting for signals
    210  a head is due      238  the gateway falls back to one microphone
    246  published          250  with the client
"""

from itertools import pairwise

from micmesh.dsp.primitives.units import FRAME_OFFSET, RATE_HZ, SLOT_S

REPLICA_SET_EVERY_S = 0.25  # the gateway names its keepers and announces its progress this often
REPORT_EVERY_S = 0.2  # and a keeper reports what it has synced this often
LEASE_S = 1.0  # a gateway publishes for at most this long after an announcement that its keepers have heard
LEASE_FRAMES = 15  # and at most so many frames past its frontier: 0.96 s
SPOOL_S = 45 * 60.0  # a node keeps its own audio for so long, while a gateway may still need it

# What the budget is made of.
DEADLINE_S = 0.25  # the age at which the client must have the frame
RTT_S = 0.012  # over a clear channel of 4 Mbps; stations measure the real one, and move within the bounds below
TIMEOUT_RTTS = 1.4  # an answer comes within this, unless it is lost or queues behind a slot's signals
FILTER_S = 0.018  # a head's usual work on a slot
CLIENT_S = 0.004  # from the gateway to a client
_TIMEOUT_S = TIMEOUT_RTTS * RTT_S

RECORDED_AGE_S = 2 * SLOT_S - FRAME_OFFSET / RATE_HZ
NEXT_RECORDED_AGE_S = RECORDED_AGE_S + SLOT_S
EMIT_BY_S = DEADLINE_S - CLIENT_S  # a head's frame that is not published by then is replaced by a degraded one
CLEAR_DUE_S = DEADLINE_S - 0.025  # then the promised frame stands in for a clear one that has not come
LIVE_AGE_S = DEADLINE_S + 0.05  # an older frame is late whatever is done, so nothing hurries for it

FALLBACK_AGE_S = EMIT_BY_S - 2 * CLIENT_S  # the gateway stops waiting for a head: late is worse than degraded
EARLIEST_FALLBACK_AGE_S = 0.216  # however slow the way to a client is: a punctual head's frame has come by then
LATEST_FRAME_AGE_S = EMIT_BY_S - 0.002  # with no fallback at hand, a head's frame is still taken
HEADLESS_AGE_S = NEXT_RECORDED_AGE_S + 2.5 * RTT_S  # the gateway stops waiting for a head that has fallen silent
LATEST_NACK_AGE_S = FALLBACK_AGE_S - _TIMEOUT_S - RTT_S  # for the first NACK, so that a second fits

# A frame with a splice-sensitive end waits for its microphone's next frame, and is degraded if that does not come.
SPLICE_GIVE_UP_AGE_S = FALLBACK_AGE_S - RTT_S
SPLICE_NACK_AGE_S = SPLICE_GIVE_UP_AGE_S - _TIMEOUT_S - RTT_S

# A head counts from the end of the frame's last block. Its budget covers waiting for signals. The rest is left for the
# hop to the gateway, and for the gateway's own repairs.
HEAD_BUDGET_S = EMIT_BY_S - RECORDED_AGE_S - FILTER_S - 2.5 * RTT_S
HEAD_DUE_S = EMIT_BY_S - RECORDED_AGE_S - 3 * RTT_S  # a later frame has no time left for a busy radio or gateway
HAND_OVER_S = SLOT_S - 1.5 * RTT_S  # one of a pair asks its partner for frames, which then beat the next signals
HEAD_STALE_S = FALLBACK_AGE_S - RECORDED_AGE_S - RTT_S / 2  # a later one could not be on time, so it is skipped

LAST_CALL_EVERY_S = RTT_S / 2  # between the NACKs of a gateway that may be in a burst of loss, just before it gives up

_IN_ORDER_S = (
    RECORDED_AGE_S,
    NEXT_RECORDED_AGE_S,
    HEADLESS_AGE_S,
    SPLICE_NACK_AGE_S,
    RECORDED_AGE_S + HEAD_BUDGET_S,
    LATEST_NACK_AGE_S,
    EARLIEST_FALLBACK_AGE_S,
    SPLICE_GIVE_UP_AGE_S,
    RECORDED_AGE_S + HEAD_STALE_S,
    FALLBACK_AGE_S,
    LATEST_FRAME_AGE_S,
    EMIT_BY_S,
    DEADLINE_S,
    LIVE_AGE_S,
)
assert all(earlier < later for earlier, later in pairwise(_IN_ORDER_S)), "the latency budget is out of order"
