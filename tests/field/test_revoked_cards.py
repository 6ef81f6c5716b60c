"""A microphone that is gone for good is revoked, and later another is plugged in."""

import pytest
from msgspec.structs import replace

from micmesh.commands.host_nodes import refuse_another_rooms_nodes
from micmesh.common import InputError
from micmesh.devices.card_numbers import CardNumbers
from micmesh.devices.cards import Card
from micmesh.devices.keys import RosterFile, read_identity
from micmesh.protocol.security.identity import fingerprint
from micmesh.protocol.security.roster import Roster


@pytest.mark.parametrize(("is_revoked", "number"), [(False, 1), (True, 2)])
def test_a_new_microphone_gets_no_revoked_node(tmp_path, is_revoked, number):
    CardNumbers(tmp_path).assign([Card("usb-1", "Mic")], ["usb-1"])
    gateway, node = (read_identity(tmp_path / it) for it in ("main.key", "node-1/node.key"))
    empty = Roster("main", gateway.public_key, 2, b"salt")
    enrolled = replace(empty, serial=1, members=(empty.admitted(gateway, 0, node.public_key, "one"),))
    RosterFile(tmp_path / "node-1/node.key").keep(enrolled.signed(gateway))
    RosterFile(tmp_path / "main.key").keep((empty if is_revoked else enrolled).signed(gateway))
    assert CardNumbers(tmp_path).assign([Card("usb-2", "Mic")], ["usb-2"]) == [number]


def enrol(disk, number, gateway):
    (disk / f"node-{number}").mkdir()
    node, roster = (
        read_identity(key := disk / f"node-{number}/node.key"),
        Roster("main", gateway.public_key, 1, b"salt"),
    )
    members = (roster.admitted(gateway, number, node.public_key, "one"),)
    RosterFile(key).keep(replace(roster, members=members).signed(gateway))


def test_a_machine_whose_microphones_are_in_two_rooms_starts_with_either(tmp_path):
    aspen, birch, oak = (read_identity(tmp_path / it) for it in ("aspen", "birch", "oak"))
    enrol(tmp_path, 1, aspen), enrol(tmp_path, 2, birch)
    for it in aspen, birch:
        refuse_another_rooms_nodes(tmp_path, fingerprint(it.public_key))
    with pytest.raises(InputError, match="another --disk"):
        refuse_another_rooms_nodes(tmp_path, fingerprint(oak.public_key))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="YP5: a disk of 0.4 does not say which input a node had")
def test_a_named_input_gets_no_revoked_node_of_an_earlier_version(tmp_path):
    enrol(tmp_path, 1, gateway := read_identity(tmp_path / "main.key"))
    RosterFile(tmp_path / "main.key").keep(Roster("main", gateway.public_key, 2, b"salt").signed(gateway))
    assert CardNumbers(tmp_path).assign([Card("second", "a named input")], ["second"]) != [1]
