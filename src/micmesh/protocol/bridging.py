"""What a bridge tells one of its nodes besides sound. Its times are on the host's clock."""

from msgspec import Struct

from micmesh.orders.spans import Moment


class BridgeNotice(Struct, frozen=True, array_like=True):
    # The label of the order whose stop is on the disk, in the device's sample numbers. None if no device can send.
    stopped: str | None = ""
    unproved: tuple[Moment, ...] = ()  # when the device may not have been in the room
