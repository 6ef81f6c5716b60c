"""A microphone that is gone for good is revoked, and later another is plugged in."""

import pytest
from msgspec.structs import replace

from micmesh.devices.card_numbers import CardNumbers
from micmesh.devices.cards import Card
from micmesh.devices.keys import RosterFile, read_identity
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
