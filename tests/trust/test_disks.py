"""What a node's disk gives up, and to whom."""

import pytest
from msgspec.structs import replace

from micmesh.lab.emulation.keys import LabKeys
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol import wal_records
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security.disk_cipher import DiskCipher
from micmesh.protocol.security.identity import Identity
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.security.roster import Roster


def moved_to_another_room(keys: Keyring) -> Keyring:
    gateway = Identity(b"birch")
    empty = Roster("birch", gateway.public_key, 1, b"")
    member = empty.admitted(gateway, 0, keys.identity.public_key, "moved")
    return Keyring(keys.identity, replace(empty, members=(member,)))


def test_a_disk_is_read_only_by_its_own_node_in_its_own_room() -> None:
    with StubbedRoom() as room:
        room.run(2)
    keys: LabKeys = room.world.keys
    node = max(range(6), key=lambda node: sum(map(len, room.world.disks[node].files.values())))
    stored = b"".join(room.world.disks[node].files.values())
    versions = list(wal_records.parse(keys.read_disk(node, stored)))
    assert len(versions) > 40
    assert list(wal_records.parse(stored)) == [] and not any(it.coded[:16] in stored for it in versions if it.coded)
    for other in (keys.of((node + 1) % 6), keys.of(GATEWAY_ID), moved_to_another_room(keys.of(node))):
        assert DiskCipher(other.disk_key).open(stored) == b""


def test_a_torn_or_damaged_append_costs_only_itself() -> None:
    cipher = DiskCipher(bytes(32), boot=1)
    first, second, third = map(cipher.seal, (b"one", b"two", b"three"))
    for cut in range(len(second)):
        flipped = second[:cut] + bytes([second[cut] ^ 4]) + second[cut + 1 :]
        assert cipher.open(first + second[:cut] + third) == cipher.open(first + flipped + third) == b"onethree"


@pytest.mark.slow
def test_a_moved_node_brings_none_of_its_old_rooms_speech_into_the_new_rooms_archive() -> None:
    with StubbedRoom(seed=1) as old:
        old.run(2)
    with StubbedRoom(seed=2) as new:
        new.strike(do="kill", target="any", count=6, for_s=0.5)
        new.strike(do="kill", target="gateway", for_s=1)
        for node in range(6):
            new.world.disks[node].files = old.world.disks[node].files
        new.run(12)
    old_streams = {frame.stream for frame, _ in old.frames}
    assert new.recovery_s(new.now - 2) < 0.5 and old_streams.isdisjoint(frame.stream for frame, _ in new.frames)
