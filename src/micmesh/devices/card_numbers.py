"""Which of a machine's nodes each sound card belongs to. A node's folder `node-N` remembers its card."""

from collections.abc import Collection, Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path

import msgspec

from micmesh import durable
from micmesh.common import MALFORMED
from micmesh.devices.cards import BUILT_IN, USB, Card
from micmesh.devices.keys import RosterFile, read_identity
from micmesh.protocol.security.roster import verified


class CardNumbers:
    def __init__(self, disk: Path) -> None:
        self._disk = disk
        self._cards: dict[int, Card] = {}
        for file in disk.glob("node-*/card.json"):
            with suppress(OSError, *MALFORMED):  # its node is then vacant
                self._cards[int(file.parent.name.removeprefix("node-"))] = msgspec.json.decode(
                    file.read_bytes(), type=Card
                )

    def wanted(self, places: Collection[str]) -> set[str]:
        """A built-in input is often an empty jack, so it is used only by a machine that has never had a USB one."""
        has_usb = any(it.startswith(USB) for it in (*places, *(card.place for card in self._cards.values())))
        return {it for it in places if not (has_usb and it.startswith(BUILT_IN))}

    def number_at(self, place: str) -> int | None:
        return next((number for number, card in self._cards.items() if card.place == place), None)

    def is_removed(self, number: int) -> bool:
        """Whether the newest roster on this machine has revoked that node, or moved it to another room."""
        if not (own := verified(RosterFile(key := self._disk / f"node-{number}/node.key").signed)):
            return False
        rosters = (
            verified(RosterFile(it).signed) for it in (*self._disk.glob("*.key"), *self._disk.glob("*/node.key"))
        )
        newest = max((it for it in rosters if it and it.gateway == own.gateway), key=lambda it: it.serial, default=own)
        return not newest.member(read_identity(key).public_key)

    def assign(self, cards: Sequence[Card], present: Collection[str]) -> list[int]:
        """A card gets the node that was last at its place. One at a new place has been moved, or replaces another: it
        gets a node whose place is not `present`, by preference of the same model, unless it was removed.
        Raises OSError.
        """
        numbers = []
        for card in cards:
            absent = [
                it for it in sorted(self._cards) if self._cards[it].place not in present and not self.is_removed(it)
            ]
            alike = [it for it in absent if self._cards[it].model == card.model]
            unused = next(it for it in count(1) if it not in self._cards)
            numbers.append(number := self.number_at(card.place) or (*alike, *absent, unused)[0])
            if self._cards.get(number) != card:
                (folder := self._disk / f"node-{number}").mkdir(exist_ok=True)
                durable.replace_file(folder / "card.json", msgspec.json.encode(card))
                self._cards[number] = card
        return numbers
