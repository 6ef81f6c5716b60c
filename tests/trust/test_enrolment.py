"""Nodes are approved, found, moved and revoked over a lossy network."""

from random import Random

import pytest
from msgspec.structs import replace

from micmesh.common import InputError
from micmesh.gateway import archived_roster
from micmesh.gateway.registrar import Registrar
from micmesh.lab.emulation.keys import LabKeys
from micmesh.lab.emulation.memory_archive import MemoryReplica, MemoryServer, at_once
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.enrolment import Enrolment
from micmesh.protocol.link import Link
from micmesh.protocol.messages import TimeRequest, Topic
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security import lobby
from micmesh.protocol.security.identity import Identity, fingerprint
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.security.roster import Roster, parts_of, verified
from micmesh.protocol.station import Arrival, Send

STEP_S = 0.05


class Lobby:
    """Every station hears every other, but for a tenth of the datagrams."""

    def __init__(self) -> None:
        self.now_s = 1e9
        self.stations: dict[str, Enrolment | Registrar] = {}
        self.sent: list[Send] = []
        self.beeps: list[str] = []
        self.attack: list[bytes] = []  # datagrams that everyone hears at every step
        self._random = Random(0)

    def gateway(self, room: str, signed: bytes = b"") -> Registrar:
        identity = Identity(room.encode())
        roster = verified(signed) or Roster(room, identity.public_key, 0, b"")
        registrar = self.stations[room] = Registrar(Keyring(identity, roster), self._random)
        return registrar

    def node(
        self, name: str, signed: bytes = b"", identity: Identity | None = None, trust: str | None = "aspen"
    ) -> Enrolment:
        identity = identity or Identity(name.encode())
        expected = trust and name_of(trust)
        node = Enrolment(identity, name, "1.0", signed, self._random, lambda: self.beeps.append(name), expected)
        self.stations[name] = node
        return node

    def run(self, for_s: float) -> None:
        for _ in range(round(for_s / STEP_S)):
            self.now_s += STEP_S
            heard, self.sent = self.sent, []
            for station in self.stations.values():
                datagrams = [send.datagram for send in heard if self._random.random() > 0.1] + self.attack
                self.sent += station.step(self.now_s, [Arrival(datagram, 0) for datagram in datagrams])

    def approve_all(self, registrar: Registrar) -> None:
        self.run(3)
        registrar.approve([(it.public_key, it.name) for it in registrar.waiting(self.now_s)], self.now_s)
        self.run(6)


def name_of(node: str) -> str:
    return fingerprint(Identity(node.encode()).public_key)


def room_of(node: Enrolment) -> str | None:
    return node.seat[1].roster.room if node.seat else None


def hears(receiver: Keyring, me: int, sender: Keyring) -> bool:
    link = Link(me, sender, Random(0))
    link.send(Topic.TIME, TimeRequest(1))
    (send,) = link.flush()
    assert isinstance(send, Send)
    return Link(GATEWAY_ID, receiver, Random(1)).open(Arrival(send.datagram, 0)) is not None


def test_new_nodes_wait_until_they_are_approved_and_report_their_batteries() -> None:
    venue = Lobby()
    aspen, birch, nodes = venue.gateway("aspen"), venue.gateway("birch"), [venue.node(f"n{n:02}") for n in range(25)]
    nodes[0].battery_percent = 40
    venue.run(3)
    assert len(aspen.waiting(venue.now_s)) == 25 and not any(node.seat for node in nodes)
    assert birch.waiting(venue.now_s) == []
    venue.approve_all(aspen)
    assert [node.seat and node.seat[0] for node in nodes] == list(range(25))
    assert aspen.reports[name_of("n00")].battery_percent == 40
    venue.run(6)
    assert aspen.waiting(venue.now_s) == birch.waiting(venue.now_s) == []


def test_a_new_node_joins_only_the_room_that_its_owner_has_named() -> None:
    venue = Lobby()
    neighbour, node, unnamed = venue.gateway("birch"), venue.node("one"), venue.node("two", trust=None)
    neighbour.approve([(Identity(it.encode()).public_key, it) for it in ("one", "two")], venue.now_s)
    venue.run(9)
    assert room_of(node) is room_of(unnamed) is None
    venue.approve_all(venue.gateway("aspen"))
    assert room_of(node) == "aspen"


def test_a_node_is_moved_though_it_is_off_at_the_time_and_no_other_room_can_take_it() -> None:
    venue = Lobby()
    aspen, node = venue.gateway("aspen"), venue.node("one")
    venue.approve_all(aspen)
    birch, public_key = venue.gateway("birch"), Identity(b"one").public_key
    birch.approve([(public_key, "one")], venue.now_s)
    venue.run(6)
    assert room_of(node) == "aspen"
    del venue.stations["one"]
    aspen.remove(name_of("one"), venue.now_s, to=birch.roster.gateway)
    venue.run(3)
    node = venue.node("one", node.signed_roster)
    venue.run(8)
    assert room_of(node) == "birch"


def test_a_revoked_node_is_out_and_stays_out_when_the_gateway_comes_back_with_an_old_roster() -> None:
    venue = Lobby()
    aspen, stays, stolen = venue.gateway("aspen"), venue.node("stays"), venue.node("stolen")
    venue.approve_all(aspen)
    assert stays.seat and stolen.seat
    old_roster, old_keys = aspen.signed_roster, Keyring(Identity(b"stolen"), aspen.roster)
    aspen.remove(name_of("stolen"), venue.now_s)
    venue.run(10)
    assert room_of(stolen) is None and [hello.name for hello in aspen.waiting(venue.now_s)] == ["stolen"]
    assert not hears(old_keys, *stays.seat) and not hears(aspen._keys, stays.seat[0], old_keys)
    for disk in (old_roster, b""):
        aspen = venue.gateway("aspen", disk)
        venue.run(6)
        assert [member.name for member in aspen.roster.members] == ["stays"]
        assert hears(aspen._keys, *stays.seat)


@pytest.mark.parametrize("change", ["an approval", "another revocation"])
def test_a_revoked_node_stays_out_when_an_old_roster_is_changed_while_the_nodes_are_off(change: str) -> None:
    venue = Lobby()
    aspen = venue.gateway("aspen")
    stays, *_ = map(venue.node, ("stays", "stolen", "broken"))
    venue.approve_all(aspen)
    backup, thief = aspen.signed_roster, Keyring(Identity(b"stolen"), aspen.roster)
    aspen.remove(name_of("stolen"), venue.now_s)
    del venue.stations["stolen"]
    venue.run(10)
    del venue.stations["stays"], venue.stations["broken"]  # on their chargers
    aspen = venue.gateway("aspen", backup)
    if change == "an approval":
        venue.node("replacement")
        venue.approve_all(aspen)
    else:
        aspen.remove(name_of("broken"), venue.now_s)
        thief = Keyring(Identity(b"stolen"), aspen.roster)  # it is sent this roster, as any member is
    stays = venue.node("stays", stays.signed_roster)
    for _ in range(20):
        venue.run(1)
        assert not (stays.seat and hears(thief, *stays.seat))
    others = {"an approval": {"broken", "replacement"}, "another revocation": set()}[change]
    assert {member.name for member in aspen.roster.members} == {"stays", *others}
    assert stays.seat and hears(aspen._keys, *stays.seat) and not hears(thief, GATEWAY_ID, aspen._keys)


_UNKNOWN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N161: nothing that is on knows of the revocation"
)


@pytest.mark.parametrize("archive", ["on", "late", pytest.param("off", marks=_UNKNOWN)])
def test_a_revoked_node_hears_no_new_one_while_every_node_that_saw_the_revocation_is_off(archive: str) -> None:
    def exchange(gateway: Registrar) -> None:
        at_once(archived_roster.exchange(gateway, replica, lambda: venue.now_s))

    venue, replica = Lobby(), MemoryReplica(MemoryServer(lambda: 0), "aspen", "first")
    aspen = venue.gateway("aspen")
    venue.node("stays"), venue.node("stolen")
    venue.approve_all(aspen)
    backup = aspen.signed_roster
    aspen.remove(name_of("stolen"), venue.now_s)
    exchange(aspen)
    venue.run(10)
    del venue.stations["stays"], venue.stations["stolen"]
    aspen, new = venue.gateway("aspen", backup), venue.node("replacement")
    if archive == "on":
        exchange(aspen)
    venue.approve_all(aspen)
    thief = aspen.roster if aspen.roster.member(Identity(b"stolen").public_key) else verified(backup)
    if archive == "late":
        exchange(aspen)
        venue.run(15)
    assert new.seat and thief and not hears(Keyring(Identity(b"stolen"), thief), *new.seat)
    assert {it.name for it in aspen.roster.members} == {"stays", "replacement"} and hears(aspen._keys, *new.seat)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_an_approval_on_an_old_roster_revokes_none_of_the_nodes_that_are_off(disk: str) -> None:
    venue = Lobby()
    aspen, nodes = venue.gateway("aspen"), {name: venue.node(name) for name in ("first", "stolen")}
    venue.approve_all(aspen)
    backup = aspen.signed_roster if disk == "old" else b""
    nodes |= {name: venue.node(name) for name in ("second", "third")}
    venue.approve_all(aspen)
    del venue.stations["stolen"]  # and so its roster still lists it
    aspen.remove(name_of("stolen"), venue.now_s)
    venue.run(10)
    venue.stations.clear()
    aspen, new = venue.gateway("aspen", backup), venue.node("new")
    venue.approve_all(aspen)
    nodes = {name: venue.node(name, it.signed_roster) for name, it in nodes.items()}
    venue.run(30)
    assert sorted(it.name for it in aspen.roster.members) == ["first", "new", "second", "third"]
    assert len({it.node for it in aspen.roster.members}) == 4 and nodes.pop("stolen").seat is None
    assert all(it.seat and hears(aspen._keys, *it.seat) for it in (new, *nodes.values()))


def test_a_node_that_an_earlier_version_has_revoked_does_not_come_back_by_its_old_roster() -> None:
    venue = Lobby()
    aspen, identity = venue.gateway("aspen"), Identity(b"aspen")
    aspen.approve([(Identity(b"stolen").public_key, "stolen")], venue.now_s)
    listed = replace(aspen.roster, lists_removals=False)
    aspen = venue.gateway("aspen", replace(listed, serial=listed.serial + 1, members=()).signed(identity))
    aspen.approve([(Identity(b"new").public_key, "new")], venue.now_s)
    aspen.recall(listed.signed(identity), venue.now_s)
    assert [it.name for it in aspen.roster.members] == ["new"]


def test_a_gateway_recalls_no_roster_that_it_has_not_signed() -> None:
    aspen, stranger = Lobby().gateway("aspen"), Identity(b"stranger")
    own = aspen.roster
    for gateway in (own.gateway, stranger.public_key):
        aspen.recall(Roster("aspen", gateway, 5, b"salt").signed(stranger), 1e9)
    aspen.recall(b"damaged", 1e9)
    assert aspen.roster == own


def test_a_leader_and_its_standby_that_revoke_a_node_in_the_same_second_come_to_one_room_key() -> None:
    venue = Lobby()
    leader, stays, _ = venue.gateway("aspen"), venue.node("stays"), venue.node("stolen")
    venue.approve_all(leader)
    standby, venue.stations["leader"] = venue.gateway("aspen", leader.signed_roster), leader
    for gateway in (leader, standby):
        gateway.remove(name_of("stolen"), venue.now_s)
    venue.run(15)
    assert leader.roster == standby.roster and [it.name for it in leader.roster.members] == ["stays"]
    assert stays.seat and hears(leader._keys, *stays.seat) and hears(standby._keys, *stays.seat)


def test_a_node_that_was_off_for_more_removals_than_a_roster_remembers_takes_the_new_one() -> None:
    venue = Lobby()
    aspen, node, _ = venue.gateway("aspen"), venue.node("one"), venue.node("other")
    venue.approve_all(aspen)
    aspen.remove(name_of("other"), venue.now_s)
    venue.approve_all(aspen)  # it is let in again, on purpose
    del venue.stations["one"]
    for name in map(str, range(140)):
        aspen.approve([(Identity(name.encode()).public_key, name)], venue.now_s)
        aspen.remove(name_of(name), venue.now_s)
    node = venue.node("one", node.signed_roster)
    venue.run(20)
    assert {member.name for member in aspen.roster.members} == {"one", "other"}
    assert node.seat and hears(aspen._keys, *node.seat)


def test_only_its_own_gateway_can_make_a_member_beep_and_a_recording_cannot() -> None:
    venue = Lobby()
    aspen, birch, _ = venue.gateway("aspen"), venue.gateway("birch"), venue.node("one")
    with pytest.raises(InputError, match="has not been heard"):
        aspen.identify(name_of("one"))
    venue.approve_all(aspen)
    birch.reports = aspen.reports
    birch.identify(name_of("one"))
    venue.run(1)
    assert venue.beeps == []
    aspen.identify(name_of("one"))
    venue.run(STEP_S)
    recording = venue.sent
    venue.run(1)
    venue.sent += recording * 5
    venue.run(1)
    assert venue.beeps == ["one"]


def test_a_roster_that_its_gateway_did_not_sign_is_refused() -> None:
    venue = Lobby()
    aspen, node = venue.gateway("aspen"), venue.node("one")
    venue.approve_all(aspen)
    forged = replace(aspen.roster, serial=2**52, members=())
    venue.sent += [lobby.encoded(part) for part in parts_of(forged.signed(Identity(b"one")))] * 5
    venue.run(1)
    assert room_of(node) == "aspen"


@pytest.mark.parametrize("lossy", [False, True])
def test_revoking_a_sender_changes_the_room_key_and_breaks_no_stream(lossy: bool) -> None:
    with StubbedRoom(nodes=8) as room:
        venue, world = Lobby(), room.world
        registrar = venue.stations["gateway"] = Registrar(room.gateway.link.keys, Random(0))
        for me in range(8):
            keys = world.processes[me].station._link.keys  # type: ignore[attr-defined]
            venue.node(f"node-{me}", registrar.signed_roster, keys.identity).seat = me, keys
        if not lossy:
            room.strike(do="radio", loss=0)  # so that any degraded frame is the revocation's fault
        room.run(1)
        since, salt, stolen = room.now, registrar.roster.salt, room.frames[-1][0].nodes[-1]
        del venue.stations[f"node-{stolen}"]  # it goes on as before, with the old key
        registrar.remove(fingerprint(registrar.roster.members[stolen].public_key), venue.now_s)
        for _ in range(round(11 / STEP_S)):
            venue.run(STEP_S)
            room.run(STEP_S)
    frames = [frame for frame, _ in room.frames if frame.captured_at > since]
    assert registrar.roster.salt != salt and len(room.gateway.link.keys.ciphers) == 1
    assert len({frame.stream for frame in frames}) == 2 and len(frames) > 2 * 10.5 / 0.064
    assert not any(frame.lost for frame in frames)
    assert sum(frame.degraded or frame.late for frame in frames) <= (0.02 * len(frames) if lossy else 0)
    assert not any(stolen in frame.nodes for frame in frames[-20:])


@pytest.mark.parametrize("apart_s", [0.5, 2.5])
def test_a_series_of_revocations_keeps_no_key_in_use_for_over_six_seconds(apart_s: float) -> None:
    keys = LabKeys(bytes(32), "aspen", 40).of(GATEWAY_ID)
    registrar, replaced_at_s = Registrar(keys, Random(0)), dict[object, float]()
    for step in range(300):
        if (now_s := step / 20) % apart_s == 0:
            replaced_at_s |= {it: now_s for it in keys.ciphers if it not in replaced_at_s}
            registrar.remove(fingerprint(registrar.roster.members[0].public_key), now_s)
        registrar.step(now_s, [])
        assert now_s < replaced_at_s.get(keys.ciphers[0], now_s) + 6
