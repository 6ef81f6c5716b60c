"""A plan says who does what in a room. Its coordinator is its only author, so a node has one group an epoch."""

from functools import cached_property
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

GATEWAY_ID = 1023  # the gateway's name on the radio; nodes have the numbers below it

NodeId: TypeAlias = Annotated[int, Meta(ge=0, le=GATEWAY_ID)]
Slot: TypeAlias = Annotated[int, Meta(ge=0, lt=2**40)]
EARLIEST_SLOT = -(2**40)
PastSlot: TypeAlias = Annotated[int, Meta(ge=EARLIEST_SLOT, lt=2**40)]  # below 0 if from before a power cut of a month
Serial: TypeAlias = Annotated[int, Meta(ge=0, lt=2**53)]  # an epoch or a stream id; JavaScript holds it exactly
ScoreDb: TypeAlias = Annotated[int, Meta(ge=-128, le=127)]

NOTICE_SLOTS = 1  # from a plan's announcement to its start; a slot's frame is made two slots later still

_ONSET_SLOTS = 1  # speech begins at least this far into the tracker's first window; before it, another may be talking
_BOOT_BITS = 19
_AUTHOR_BITS = 10


def counter_of(serial: int) -> int:
    return serial >> (_AUTHOR_BITS + _BOOT_BITS)


def author_of(serial: int) -> int:
    return (serial >> _BOOT_BITS) % (1 << _AUTHOR_BITS)


def next_serial(after: int, author: int, boot: int) -> int:
    """A number above `after` that no other node can make, nor this one in another life."""
    count = counter_of(after) + 1
    return (count << _AUTHOR_BITS | author) << _BOOT_BITS | boot % (1 << _BOOT_BITS)


def nameless_id(slot: int, node: int) -> int:
    """The plan id of a stream that no plan names. Two gateways that fetch the same speech give it the same."""
    return next_serial(slot % (2**24 - 1) << _AUTHOR_BITS + _BOOT_BITS, GATEWAY_ID, node)


class Group(Struct, array_like=True, frozen=True):
    """The nodes that filter one place. A *candidate* is a place whose talker is not known yet, and emits nothing."""

    stream: Serial  # a candidate's is its track
    born_slot: Slot
    nodes: tuple[NodeId, ...]  # best first, and each sends its signal; empty if no node is left for this talker
    head: NodeId | None  # filters and emits the stream; None if no node can
    standby: NodeId | None = None  # filters without emitting, until it has learned enough to be head
    moves: Annotated[int, Meta(ge=0, le=255)] = 0  # changes when its track jumps, and must be relearned
    lead_slots: Annotated[int, Meta(ge=0, le=255)] = 0  # how long before `born_slot` its talker began to speak
    track: Serial = 0  # the place, by which the heads know its source
    has_desk: bool = False  # its first node is plugged into the mixing desk, since its talker holds the microphone
    waits_at: Serial = 0  # its talker's place, if another's stream has that. `track` then only names the group.

    @property
    def is_waiting(self) -> bool:
        return bool(self.waits_at)

    @property
    def place(self) -> int:
        """The track at which its talker is, as far as is known."""
        return self.waits_at or self.track

    @property
    def is_candidate(self) -> bool:
        return self.stream == self.track

    @property
    def is_dated(self) -> bool:
        """As `Plan.is_dated`, for its birth."""
        return self.born_slot > NOTICE_SLOTS

    @property
    def first_words_slot(self) -> int:
        """The slot in which its talker began to speak."""
        return self.born_slot - max(self.lead_slots - _ONSET_SLOTS, 0)

    @property
    def reference(self) -> int:
        """The node at whose first microphone the voice is estimated."""
        return self.nodes[0]

    @property
    def room_reference(self) -> int:
        """The filter's reference, which is never the desk."""
        return self.nodes[self.has_desk and len(self.nodes) > 1]


class Plan(Struct, array_like=True, frozen=True, dict=True, cache_hash=True):
    epoch: Serial
    from_slot: Slot
    coordinator: NodeId
    groups: tuple[Group, ...] = ()
    ended: tuple[Serial, ...] = ()  # only this ends a stream: one that is merely absent may be news to the author
    links: tuple[tuple[Serial, Serial], ...] = ()  # the last few streams that go on from earlier ones, and from which
    inseparable: bool = False  # people cannot be told apart, so one stream has the whole room
    scores_db: tuple[ScoreDb | None, ...] = ()  # for each group: how far its reference stands out, if that is known
    pair: Annotated[tuple[NodeId, ...], Meta(max_length=2)] = ()  # its only heads, if they cover for each other

    def partner_of(self, head: int | None) -> int | None:
        """The node that filters that head's streams too, and may send their frames in its place."""
        return self.pair[head == self.pair[0]] if len(self.pair) == 2 and head in self.pair else None

    @property
    def is_dated(self) -> bool:
        """False if its author had no room time yet, and so counted from slot 0."""
        return self.from_slot > NOTICE_SLOTS

    @cached_property
    def published(self) -> tuple[Group, ...]:
        """The groups that make streams."""
        return tuple(group for group in self.groups if not group.is_candidate)

    @cached_property
    def feed(self) -> tuple[int, int] | tuple[None, None]:
        """The node that is plugged into the mixing desk, and the track that it serves."""
        return next(((it.reference, it.track) for it in self.groups if it.has_desk and it.nodes), (None, None))

    @cached_property
    def senders(self) -> frozenset[int]:
        return frozenset(node for group in self.groups for node in group.nodes)

    @cached_property
    def ranks(self) -> dict[int, int]:
        """Each sender's place in its group, from 0 for a reference."""
        return {node: rank for group in self.groups for rank, node in enumerate(group.nodes)}

    @cached_property
    def references(self) -> frozenset[int]:
        """Each group's, and its `room_reference`."""
        return frozenset(node for it in self.groups if it.nodes for node in (it.reference, it.room_reference))

    @cached_property
    def filterers(self) -> frozenset[int]:
        """Its heads and standby heads."""
        return frozenset(node for group in self.groups for node in (group.head, group.standby) if node is not None)

    @cached_property
    def outside_heads(self) -> frozenset[int]:
        """Those of them that are in no group, as when they have no microphone."""
        return self.filterers - self.senders
