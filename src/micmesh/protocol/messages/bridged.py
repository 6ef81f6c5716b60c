"""What a bridged node tells the gateways of its device's sound: tag 120. docs/internals/bridge.md has the rules."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from micmesh.protocol.messages.wire import Wire

MOST_UNPROVED_SPANS = 32

_Seconds: TypeAlias = Annotated[float, Meta(ge=-(2**40), le=2**40)]


class Testimony(Wire, frozen=True, tag=120):
    """`unproved` has the spans of room time in which the device may not have been in the room."""

    unproved: Annotated[tuple[tuple[_Seconds, _Seconds], ...], Meta(max_length=MOST_UNPROVED_SPANS)]
