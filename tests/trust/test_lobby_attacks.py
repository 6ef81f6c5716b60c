"""What someone on a room's network, with no key or with a revoked one, can do to enrolment."""

import pytest
from msgspec.structs import replace

from micmesh.gateway.registrar import Registrar
from micmesh.node.enrolment import Enrolment
from micmesh.protocol.security import lobby
from micmesh.protocol.security.identity import Identity, fingerprint
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.security.roster import parts_of
from tests.trust.test_enrolment import Lobby, hears, name_of, room_of

NESTED = b"\x94\x03\xa1a\x00" + b"\x91" * 1300 + b"\x00"  # a request with one more field, which a decoder must skip


def room_of_twelve(venue: Lobby) -> tuple[Registrar, list[Enrolment]]:
    """Its roster has two parts."""
    aspen, nodes = venue.gateway("aspen"), [venue.node(f"table-{number}") for number in range(12)]
    venue.approve_all(aspen)
    assert len(parts_of(aspen.signed_roster)) == 2
    return aspen, nodes


def crowd(signed: bytes) -> list[bytes]:
    """Parts of nine newer rosters that never become whole."""
    first, _ = parts_of(signed)
    return [lobby.encoded(replace(first, serial=2**40 + number)).datagram for number in range(9)]


def hello(identity: Identity, name: str, **changes: object) -> bytes:
    unsigned = replace(lobby.Hello(identity.public_key, name, "1.0", 90, None, 0, 1), **changes)
    return lobby.encoded(replace(unsigned, signature=identity.sign(unsigned.statement))).datagram


def test_a_revoked_key_is_shut_out_despite_nested_datagrams_and_false_parts_of_rosters() -> None:
    aspen, nodes = room_of_twelve(venue := Lobby())
    stolen = Keyring(Identity(b"table-0"), aspen.roster)
    assert aspen.forgery_at_s < 0
    venue.attack = [NESTED, *crowd(aspen.signed_roster)]
    aspen.remove(name_of("table-0"), venue.now_s)
    venue.run(9)
    assert all(it.seat and hears(aspen._keys, *it.seat) and not hears(stolen, *it.seat) for it in nodes[1:])
    assert aspen.forgery_at_s == venue.now_s


@pytest.mark.slow
@pytest.mark.parametrize(("is_crowded", "within_s"), [(False, 6), (True, 10)])
def test_a_gateway_that_has_lost_its_roster_gets_the_newest_despite_false_parts_and_replayed_ones(
    is_crowded: bool, within_s: float
) -> None:
    aspen, _ = room_of_twelve(venue := Lobby())
    false_parts, replayed = crowd(aspen.signed_roster), []
    for number in range(2 if is_crowded else 3):
        replayed.append(lobby.encoded(parts_of(aspen.signed_roster)[0]).datagram)
        aspen.remove(name_of(f"table-{number}"), venue.now_s)
        venue.run(3)
    thief = hello(Identity(b"table-0"), "table-0", gateway=fingerprint(aspen.roster.gateway), serial=2**40)
    emptied = lobby.encoded(replace(parts_of(aspen.signed_roster)[0], data=b"")).datagram
    venue.attack = [thief, *replayed, *(false_parts if is_crowded else [emptied])]
    newest, aspen = aspen.roster, venue.gateway("aspen")
    venue.run(within_s)
    assert aspen.roster == newest


def test_a_stranger_can_neither_spoil_approving_all_nor_change_or_hide_a_waiting_node() -> None:
    venue, ghost = Lobby(), Identity(b"ghost")
    aspen, node = venue.gateway("aspen"), venue.node("table-3")
    theirs = Identity(b"table-3").public_key
    venue.attack = [
        hello(ghost, "no-key", public_key=bytes(64)),
        hello(ghost, "half-a-key", public_key=ghost.public_key[:32] + bytes(32)),
        hello(ghost, "renamed", public_key=theirs),
        hello(ghost, "table-3", public_key=theirs, gateway="elsewhere"),
        hello(ghost, "table-3"),
    ]
    venue.approve_all(aspen)
    assert room_of(node) == "aspen"
    assert {it.name for it in aspen.roster.members} == {f"table-3.{name_of(it)[:8]}" for it in ("table-3", "ghost")}


def test_a_rogue_gateway_cannot_take_a_node_that_expects_another() -> None:
    venue = Lobby()
    aspen, rogue = venue.gateway("aspen"), venue.gateway("rogue")
    trusting, wary = venue.node("trusting", trust="rogue"), venue.node("wary")
    venue.run(3)
    rogue.approve([(Identity(name).public_key, "mine") for name in (b"trusting", b"wary")], venue.now_s)
    venue.approve_all(aspen)
    assert (room_of(trusting), room_of(wary)) == ("rogue", "aspen")
