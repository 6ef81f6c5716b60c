"""A node's side of enrolment: it announces itself, and takes rosters. This runs beside the node, off the signal path.

A new node trusts the first gateway that lists it. From then on it trusts only that one, even once revoked, until that
gateway names another.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable
from random import Random

from msgspec.structs import replace

from micmesh.protocol.security import lobby
from micmesh.protocol.security.identity import Identity, fingerprint
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.security.lobby import HELLO_EVERY_S, Hello, Identify, RosterPart, RosterRequest
from micmesh.protocol.security.roster import Roster, verified
from micmesh.protocol.station import Arrival, Send

_EAGER_S = 0.7  # between hellos while it waits for a room, or for the rest of a roster
_JOIN_AFTER_S = 1.5  # by when the other members have the roster that names it


class Enrolment:
    def __init__(
        self,
        identity: Identity,
        name: str,
        version: str,
        signed_roster: bytes,
        random: Random,
        identify: Callable[[], None],
    ) -> None:
        self.signed_roster = signed_roster  # for its host to keep
        self.seat: tuple[int, Keyring] | None = None  # its number and keys, while it is in a room
        self.battery_percent: int | None = None
        self._identity = identity
        self._fingerprint = fingerprint(identity.public_key)
        self._name, self._version = name, version
        self._random = random
        self._identify = identify
        self._roster = verified(signed_roster)
        self._reassembler = lobby.Reassembler()
        self._challenges = deque[int](maxlen=4)
        self._parts: list[RosterPart] = []  # still to be sent
        self._hello_at_s = self._join_at_s = -math.inf

    def step(self, now_s: float, arrivals: Iterable[Arrival]) -> list[Send]:
        """Call it at least twice a second."""
        for message in lobby.decoded(arrivals):
            match message:
                case RosterPart():
                    self._take_part(message, now_s)
                case RosterRequest(self._fingerprint) if self._roster and not self._parts:
                    self._parts = lobby.parts_of(self._roster, self.signed_roster)
                case Identify(self._fingerprint, challenge) if challenge in self._challenges:
                    self._take_identify(message, now_s)
        if self.seat:
            self.seat[1].step(now_s)
        elif self._roster and now_s >= self._join_at_s and (member := self._roster.member(self._identity.public_key)):
            self.seat = member.node, Keyring(self._identity, self._roster)
        sends = [lobby.encoded(self._parts.pop())] if self._parts else []
        if now_s >= self._hello_at_s:
            self._hello_at_s = now_s + (HELLO_EVERY_S if self.seat else 2 * _EAGER_S) * self._random.uniform(0.7, 1)
            sends.append(lobby.encoded(self._hello()))
        return sends

    @property
    def _trusted(self) -> bytes | None:
        return self._roster.moved.get(self._fingerprint, self._roster.gateway) if self._roster else None

    @property
    def _serial(self) -> int:
        return self._roster.serial if self._roster and self._roster.gateway == self._trusted else 0

    def _hello(self) -> Hello:
        self._challenges.append(challenge := self._random.getrandbits(53))
        me, trusted = self._identity, self._trusted
        gateway = fingerprint(trusted) if trusted else None
        hello = Hello(me.public_key, self._name, self._version, self.battery_percent, gateway, self._serial, challenge)
        return replace(hello, mac=lobby.mac_of(hello, me, trusted)) if trusted else hello

    def _take_identify(self, order: Identify, now_s: float) -> None:
        if self._trusted is None or order.mac == lobby.mac_of(order, self._identity, self._trusted):
            self._challenges.clear()
            self._hello_at_s = now_s
            self._identify()

    def _take_part(self, part: RosterPart, now_s: float) -> None:
        trusted = self._trusted
        if trusted and (part.gateway != fingerprint(trusted) or part.serial <= self._serial):
            return
        self._hello_at_s = min(self._hello_at_s, now_s + _EAGER_S)  # asks again, in case a part is lost
        if (whole := self._reassembler.add(part)) and self._is_for_me(whole[0]):
            self._hello_at_s = now_s + HELLO_EVERY_S * self._random.random()
            self._adopt(*whole, now_s)

    def _is_for_me(self, roster: Roster) -> bool:
        if self._trusted not in (None, roster.gateway) or roster.serial <= self._serial:
            return False
        return self._serial > 0 or roster.member(self._identity.public_key) is not None

    def _adopt(self, roster: Roster, signed: bytes, now_s: float) -> None:
        self._roster, self.signed_roster = roster, signed
        member = roster.member(self._identity.public_key)
        if self.seat and member and member.node == self.seat[0]:
            self.seat[1].update(roster, now_s)
        else:
            self.seat, self._join_at_s, self._hello_at_s = None, now_s + _JOIN_AFTER_S, now_s
