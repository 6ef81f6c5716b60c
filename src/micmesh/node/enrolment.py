"""A node's side of enrolment: it announces itself, and takes rosters. This runs beside the node, off the signal path.

A new node trusts only the gateway that its owner has named. It stays with that one, even once revoked, until that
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
from micmesh.protocol.security.lobby import HELLO_EVERY_S, Hello, Identify, RosterRequest
from micmesh.protocol.security.roster import Roster, RosterPart, parts_of, verified
from micmesh.protocol.station import Arrival, Send

_EAGER_S = 0.7  # between hellos while it waits for a room, or for the rest of a roster
_JOIN_AFTER_S = 1.5  # by when the other members have the roster that names it
_RELAY_WITHIN_S = 1.0  # each member waits a random part of this, and leaves out the parts that another has sent
_RELAY_EVERY_S = 3.0


class Enrolment:
    def __init__(
        self,
        identity: Identity,
        name: str,
        version: str,
        signed_roster: bytes,
        random: Random,
        identify: Callable[[], None],
        expected_gateway: str | None,
    ) -> None:
        """With neither a roster nor the fingerprint of a gateway to expect, it joins no room."""
        self.signed_roster = signed_roster  # for its host to keep
        self.seat: tuple[int, Keyring] | None = None  # its number and keys, while it is in a room
        self.battery_percent: int | None = None
        self._identity = identity
        self._fingerprint = fingerprint(identity.public_key)
        self._name, self._version = name, version
        self._random = random
        self._identify = identify
        self._expected_gateway = expected_gateway
        self._roster = verified(signed_roster)
        self._reassembler = lobby.Reassembler()
        self._challenges = deque[int](maxlen=4)
        self._parts: list[RosterPart] = []  # still to be sent
        self._hello_at_s = self._join_at_s = self._relay_at_s = -math.inf

    def step(self, now_s: float, arrivals: Iterable[Arrival]) -> list[Send]:
        """Call it at least twice a second."""
        for message in lobby.decoded(arrivals):
            match message:
                case RosterPart():
                    self._take_part(message, now_s)
                case RosterRequest(gateway, serial) if gateway == self._gateway and serial < self._serial:
                    self._prepare_to_relay(now_s)
                case Identify(self._fingerprint, challenge) if challenge in self._challenges:
                    self._take_identify(message, now_s)
        if self.seat:
            self.seat[1].step(now_s)
        elif self._roster and now_s >= self._join_at_s and (member := self._roster.member(self._identity.public_key)):
            self.seat = member.node, Keyring(self._identity, self._roster)
        sends = [lobby.encoded(self._parts.pop())] if self._parts and now_s >= self._relay_at_s else []
        if now_s >= self._hello_at_s:
            self._hello_at_s = now_s + (HELLO_EVERY_S if self.seat else 2 * _EAGER_S) * self._random.uniform(0.7, 1)
            sends.append(lobby.encoded(self._hello()))
        return sends

    @property
    def is_shut_out(self) -> bool:
        """It has been revoked, or moved and not yet taken in."""
        return self._roster is not None and self._roster.member(self._identity.public_key) is None

    @property
    def _trusted(self) -> bytes | None:
        return self._roster.moved.get(self._fingerprint, self._roster.gateway) if self._roster else None

    @property
    def _gateway(self) -> str | None:
        return fingerprint(self._trusted) if self._trusted else self._expected_gateway

    @property
    def _serial(self) -> int:
        return self._roster.serial if self._roster and self._roster.gateway == self._trusted else 0

    def _hello(self) -> Hello:
        self._challenges.append(challenge := self._random.getrandbits(53))
        me, battery_percent = self._identity, self.battery_percent
        hello = Hello(me.public_key, self._name, self._version, battery_percent, self._gateway, self._serial, challenge)
        return replace(hello, signature=me.sign(hello.statement))

    def _prepare_to_relay(self, now_s: float) -> None:
        if now_s >= self._relay_at_s + _RELAY_EVERY_S:
            self._relay_at_s = now_s + _RELAY_WITHIN_S * self._random.random()
            self._parts = parts_of(self.signed_roster)

    def _take_identify(self, order: Identify, now_s: float) -> None:
        if self._trusted is None or order.mac == lobby.mac_of(order, self._identity, self._trusted):
            self._challenges.clear()
            self._hello_at_s = now_s
            self._identify()

    def _take_part(self, part: RosterPart, now_s: float) -> None:
        if part in self._parts:
            self._parts.remove(part)
        is_trusted = self._trusted in (None, part.gateway) and self._gateway == fingerprint(part.gateway)
        if not (is_trusted and part.serial > self._serial and part.is_genuine()):
            return
        self._hello_at_s = min(self._hello_at_s, now_s + _EAGER_S)  # asks again, in case a part is lost
        if not (whole := self._reassembler.add(part)):
            return
        if self._is_from_an_old_copy(whole[0]):
            self._prepare_to_relay(now_s)  # so that its gateway merges the two
        elif self._is_for_me(whole[0]):
            self._hello_at_s = now_s + HELLO_EVERY_S * self._random.random()
            self._adopt(*whole, now_s)

    def _is_from_an_old_copy(self, roster: Roster) -> bool:
        """It would let a revoked node back in, or leave this one out though nobody has revoked it."""
        if not (self._serial and (own := self._roster)):
            return False
        return bool(roster.removals_missed(own)) or own.member(self._identity.public_key) in roster.members_missed(own)

    def _is_for_me(self, roster: Roster) -> bool:
        if roster.member(self._identity.public_key) is None:
            return self._serial > 0
        try:
            roster.room_key(self._identity)
        except ValueError:  # half of its gateway's key is no key
            return False
        return True

    def _adopt(self, roster: Roster, signed: bytes, now_s: float) -> None:
        self._roster, self.signed_roster, self._parts = roster, signed, []
        member = roster.member(self._identity.public_key)
        if self.seat and member and member.node == self.seat[0]:
            self.seat[1].update(roster, now_s)
        else:
            self.seat, self._join_at_s, self._hello_at_s = None, now_s + _JOIN_AFTER_S, now_s
