"""All the keys that one station holds for one room: its own, the room key, and the roster's public keys."""

import hashlib
import math

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security.identity import Identity
from micmesh.protocol.security.roster import Roster

MAC_BYTES = 4  # a forger must guess on the air, where it gets some 5,000 tries a second: one success in ten days
SWITCH_AFTER_S = 3.0  # time for a new room key to reach every member before anyone sends with it
_PUT_OFF_S = 3.0  # at the most, by later keys
_FORGET_AFTER_S = 8.0


class Keyring:
    def __init__(self, identity: Identity, roster: Roster) -> None:
        """`identity` is the roster's gateway or one of its members."""
        self.identity = identity
        self.disk_key = identity.derive(b"disk" + roster.gateway + roster.room.encode())
        self.ciphers: tuple[AESGCM, ...] = (AESGCM(roster.room_key(identity)),)  # sends with the first, hears all
        self._unused: list[tuple[float, AESGCM]] = []  # those newer than the first, with when each came
        self._rekeyed_at_s = -math.inf
        self._list(roster)

    def update(self, roster: Roster, now_s: float) -> None:
        """Takes a later roster of the same room. A new room key comes into use gradually, through `step`."""
        if roster.salt != self.roster.salt:
            cipher, self._rekeyed_at_s = AESGCM(roster.room_key(self.identity)), now_s
            self.ciphers = (*self.ciphers, cipher)
            self._unused.append((now_s, cipher))
        self._list(roster)

    @property
    def is_about_to_switch(self) -> bool:
        """Or else it sends with the same key for `SWITCH_AFTER_S` at least."""
        return bool(self._unused)

    def step(self, now_s: float) -> None:
        """It skips a key that is replaced before its time, if it can, since some members may never get that one."""
        if self._unused and now_s >= min(self._rekeyed_at_s, self._unused[0][0] + _PUT_OFF_S) + SWITCH_AFTER_S:
            *_, newest = ripe = [cipher for at_s, cipher in self._unused if now_s >= at_s + SWITCH_AFTER_S]
            self.ciphers = (newest, *(cipher for cipher in self.ciphers if cipher is not newest))
            del self._unused[: len(ripe)]
        if now_s >= self._rekeyed_at_s + _FORGET_AFTER_S:
            self.ciphers = self.ciphers[:1]

    def pair_key(self, station: int) -> bytes:
        """What this station shares with that one alone."""
        public_key = self.public_keys.get(station)
        if public_key is None:
            return self.identity.derive(b"shared with nobody")
        if public_key not in self._pair_keys:
            self._pair_keys[public_key] = self.identity.derive_shared(public_key, b"link")
        return self._pair_keys[public_key]

    def keyed_mac(self, station: int) -> hashlib.blake2s:
        """Returns a MAC under the `pair_key` that has been given no data. Copy it to use it."""
        if (mac := self._keyed_macs.get(station)) is None:
            mac = self._keyed_macs[station] = hashlib.blake2s(key=self.pair_key(station), digest_size=MAC_BYTES)
        return mac

    def _list(self, roster: Roster) -> None:
        self.roster = roster
        self.public_keys = {GATEWAY_ID: roster.gateway} | {each.node: each.public_key for each in roster.members}
        self._pair_keys: dict[bytes, bytes] = {}
        self._keyed_macs: dict[int, hashlib.blake2s] = {}  # by station
