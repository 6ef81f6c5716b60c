"""The keys of a lab room, whose nodes are all enrolled from the start."""

from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security.disk_cipher import DiskCipher
from micmesh.protocol.security.identity import Identity
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.security.roster import Roster


class LabKeys:
    def __init__(self, secret: bytes, room: str, nodes: int) -> None:
        gateway = Identity(secret)
        self._identities = {node: Identity(gateway.derive(b"node %d" % node)) for node in range(nodes)}
        empty = Roster(room, gateway.public_key, 1, b"")
        members = [empty.admitted(gateway, me, it.public_key, f"node-{me}") for me, it in self._identities.items()]
        self._roster = Roster(room, gateway.public_key, 1, b"", tuple(members))
        self._identities[GATEWAY_ID] = gateway
        self._disk_ciphers: dict[int, DiskCipher] = {}

    def of(self, station: int) -> Keyring:
        return Keyring(self._identities[min(station, GATEWAY_ID)], self._roster)

    def read_disk(self, station: int, stored: bytes) -> bytes:
        """So that the lab can see what a disk has synced."""
        if station not in self._disk_ciphers:
            self._disk_ciphers[station] = DiskCipher(self.of(station).disk_key)
        return self._disk_ciphers[station].open(stored)
