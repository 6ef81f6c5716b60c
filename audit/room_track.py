"""The room track has whoever spoke, so it is searched for all that the chair's orders keep out of the archive."""

from collections.abc import Collection, Iterator
from itertools import filterfalse

from audit.privacy import Orders
from audit.record import Breach, Record
from audit.truth import RATE_HZ, Truth


def check_erased_turns(record: Record, orders: Orders, truth: Truth, erased: Collection[int]) -> Iterator[Breach]:
    """Holds the room track against the true turns of the `erased` talkers, whether or not any stream had them."""
    ordered_at = min((order["sent_at"] for order in orders.given if order["type"] == "erase"), default=0.0)
    for frame in filterfalse(orders.is_in_doubt, record.room_track):
        first = max(round((frame.captured_at - record.started_at) * RATE_HZ), 0)
        if frame.ends_at < ordered_at and truth.in_turn[[*erased], first : first + frame.samples].any():
            yield Breach("erased_but_kept", f"the room track has a turn of theirs at {first / RATE_HZ:.2f} s")
