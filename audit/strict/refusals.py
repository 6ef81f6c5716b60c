"""Refusing an order breaks no other promise, so this asks that each refusal has a fault to explain it."""

from collections.abc import Iterator

from audit.record import Breach, Json
from audit.strict.evidence import Evidence

_RECOVERED_S = 10  # after a fault is over. The documents give no figure, so it errs in the system's favour.


def check_refusals(room: Evidence) -> Iterator[Breach]:
    for order in (it for it in room.chair if "status" in it):
        is_given_up = order["status"] == 503 and not order["answer"].get("stands")
        for at in (*order.get("refused_at", ()), *[order["received_at"]] * is_given_up):
            faults = room.faults.during(at - _RECOVERED_S, at, "kill", "pause")
            if not _is_explained(order["type"], faults):
                yield Breach("refused_needlessly", f"the {order['type']} at {room.when(at)}")


def _is_explained(order: str, faults: list[Json]) -> bool:
    """A mute needs nobody, and an unmute the gateway. An erasure needs two archive servers too."""
    lacks_the_archive = len({server for it in faults if it["target"] == "archive" for server in it["servers"]}) > 1
    lacks_the_gateway = any(it["target"] == "gateway" for it in faults)
    return {"mute": False, "unmute": lacks_the_gateway, "erase": lacks_the_gateway or lacks_the_archive}[order]
