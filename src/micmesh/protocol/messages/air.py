"""The message by which a room keeps to its share of the air: tag 85."""

from typing import Annotated

from msgspec import Meta

from micmesh.protocol.messages.groups import MAX_CONGESTION_LEVEL
from micmesh.protocol.messages.wire import Wire


class AirShortage(Wire, frozen=True, tag=85):
    """From the gateway to the coordinator, again and again while the room has no air to spare."""

    level: Annotated[int, Meta(ge=0, le=MAX_CONGESTION_LEVEL)]  # of congestion, which would keep it under its ceiling
    is_full: bool  # repairs that can wait must do so
