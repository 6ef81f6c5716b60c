"""What the nodes and their coordinator share of a second look at the past."""

from collections.abc import Callable

from micmesh.protocol.messages.groups import NO_SOUND

LONGEST_LEAP_SLOTS = 512  # that a node searches in one step, which takes it some milliseconds


def soundless_until(sketch_of: Callable[[int], bytes | None], slots: range) -> int:
    """Returns the first of those slots of which a node has sound or may yet get some, or where it stopped searching."""
    searched = slots[:LONGEST_LEAP_SLOTS]
    return next((slot for slot in searched if sketch_of(slot) != NO_SOUND), searched.stop)
