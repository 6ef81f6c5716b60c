"""Every parser of bytes from a network or a disk is fuzzed. It may refuse them, and must do nothing worse.

tests/node/test_hostile_radio.py goes on with well-formed lies, and tests/proxy/test_hostile_clients.py with HTTP.
"""

import asyncio
import base64
import zlib
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from micmesh import events
from micmesh.archive import nats_replica
from micmesh.archive.replica import Filed
from micmesh.archive.segment import Contents, Label, Segment
from micmesh.archive.stores import Servers
from micmesh.common import MALFORMED, InputError
from micmesh.devices.ledger_file import LedgerFile
from micmesh.dsp import codec
from micmesh.orders.exchange import Offer
from micmesh.orders.ledger import Document, Ledger
from micmesh.protocol import link
from micmesh.protocol.messages import Listening, ListeningState, Signal, TimeRequest, Topic
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security import lobby, roster
from micmesh.protocol.security.disk_cipher import DiskCipher
from micmesh.protocol.security.identity import Identity
from micmesh.protocol.station import Arrival, Send
from micmesh.proxy.access import tokens
from micmesh.web.status import Telling
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.staff import ScriptedStaff
from tests.protocol.bare_link import keys_of
from tests.trust.mutation import CASES, mutations
from tests.trust.test_enrolment import Lobby, name_of, room_of

CODED = codec.encode(np.sin(np.arange(1024, dtype=np.float32)), 1e-2)


def test_the_lobby_survives_any_datagram_and_no_member_leaves_its_room() -> None:
    venue = Lobby()
    aspen, member = venue.gateway("aspen"), venue.node("member")
    venue.approve_all(aspen)
    new = venue.node("new")
    messages: list[lobby.LobbyMessage] = [member._hello(), new._hello(), *roster.parts_of(aspen.signed_roster)]
    messages += [lobby.RosterRequest(name_of("aspen"), 0), lobby.Identify(name_of("new"), 0)]
    for datagram in mutations([lobby.encoded(it).datagram for it in messages]):
        venue.attack = [datagram[:1400]]
        venue.run(0.05)
    assert (room_of(member), room_of(new)) == ("aspen", None)


def test_a_new_node_survives_any_roster_that_a_rogue_signs() -> None:
    venue, rogue = Lobby(), Identity(b"rogue")
    empty = roster.Roster("rogue", rogue.public_key, 1, b"")
    whole = replace(empty, members=(empty.admitted(rogue, 0, Identity(b"new").public_key, "new"),))
    halved = replace(whole, gateway=rogue.public_key[:32] + bytes(32))
    bodies = [msgspec.msgpack.encode(it) for it in (whole, halved)]
    for body in [*bodies, *mutations(bodies, CASES // 10)]:
        for key in (whole.gateway, halved.gateway):
            part = roster.RosterPart(key, 1, roster._digest(body), 0, body)
            datagram = lobby.encoded(replace(part, signature=rogue.sign(part.statement))).datagram
            (node := venue.node("new")).step(0, [Arrival(datagram, 0)])
            node.step(9, [])


def test_a_link_survives_any_bytes_that_a_member_seals(monkeypatch: pytest.MonkeyPatch) -> None:
    sender, receiver = (link.Link(me, keys_of(me), Random(me)) for me in (1, GATEWAY_ID))
    messages = TimeRequest(1), Signal(1, CODED), Listening(ListeningState(1, "l1", "m", 2.0), 3.0)
    for body in mutations([msgspec.msgpack.encode(it) for it in messages]):
        monkeypatch.setattr(link, "_encode", lambda _, body=body: body[:1360])
        sender.send(Topic.TIME, TimeRequest(1))
        (send,) = sender.flush()
        assert isinstance(send, Send)
        receiver.open(Arrival(send.datagram, 0))


def test_coded_sound_is_decoded_or_refused() -> None:
    for coded in mutations([CODED]):
        with suppress(ValueError):
            assert np.isfinite(codec.decode(coded)).all()


def test_a_client_survives_any_message() -> None:
    frame = events.Frame("aspen", "1", 0, 1, (1,), (), 1, False, False, 2, "", 1.0, 2.0, bytes(4))
    messages = events.to_message(frame), events.to_message(events.Groups("aspen", 1, {"1": (1,)}))
    for message in mutations([it.encode() if isinstance(it, str) else it for it in messages]):
        for form in (message, message.decode(errors="replace")):
            with suppress(ValueError):
                events.from_message(form)


def test_a_token_with_another_header_or_other_claims_is_refused() -> None:
    parts = tokens.issue("secret", "Ada", "audio", "aspen", 60).split(".")
    for index in (0, 1):
        for changed in mutations([true := base64.urlsafe_b64decode(parts[index] + "==")], CASES // 2):
            forged = [*parts[:index], base64.urlsafe_b64encode(changed).rstrip(b"=").decode(), *parts[index + 1 :]]
            assert changed == true or tokens.read("secret", ".".join(forged)) is None


def test_a_damaged_file_is_read_as_far_as_it_is_whole_or_is_refused(tmp_path: Path) -> None:
    gateway, cipher = keys_of(GATEWAY_ID), DiskCipher(bytes(32))
    for stored in mutations([gateway.roster.signed(gateway.identity)], CASES // 3):
        assert roster.verified(stored) in (None, gateway.roster)
    for stored in mutations([cipher.seal(b"a") + cipher.seal(b"b")]):
        assert set(cipher.open(stored)) <= set(b"ab")
    ledger = Ledger(float)
    file = LedgerFile(path := tmp_path / "orders.sqlite", ledger)
    ledger.merge(a_meetings_document())
    file.save_now()
    for stored in mutations([path.read_bytes()], 300):
        path.write_bytes(stored)
        with suppress(InputError):
            LedgerFile(path, Ledger(float))


def a_meetings_document() -> Document:
    staff = ScriptedStaff(room := ScriptedRoom())
    for order in (staff.open, staff.mute, staff.unmute):
        order()
        room.begin(room.id_for(1))
        room.advance(8)
        room.end("1")
    staff.forget(1)
    room.learn(*room.erasures(only="1-*"))
    staff.close()
    return staff.ledger.export(staff.meeting.id)


def test_a_gateway_survives_any_facts_that_it_is_told() -> None:
    for data in mutations([msgspec.msgpack.encode(a_meetings_document())], CASES // 3):
        try:
            document = msgspec.msgpack.decode(data, type=Document)
        except MALFORMED:
            continue
        room = ScriptedRoom()
        room.take(Telling(Offer(documents=(document,))))
        room.begin(room.id_for(1))
        room.advance(2)
        msgspec.msgpack.decode(msgspec.msgpack.encode(room.listening.state), type=ListeningState)


def test_whatever_a_stolen_gateway_writes_to_its_archive_the_proxy_gets_only_a_refusal() -> None:
    segment = Segment.of(Contents(((1.0, events.End("aspen", "1", 0)),)), [1.0])

    async def read(data: bytes, _: object) -> None:
        for kind in (Label, Filed):
            nats_replica._from_header(base64.b64encode(data).decode(), kind)
        Segment(segment.label, segment.body[:4] + zlib.compress(data)).contents()

    async def story() -> None:
        for data in mutations([*map(msgspec.msgpack.encode, (segment.label, segment.contents()))]):
            with suppress(InputError):
                await Servers([], None)._ask("aspen", partial(read, data))

    asyncio.run(story())


@pytest.mark.slow
def test_whatever_orders_a_stolen_gateway_writes_to_its_archive_a_reader_goes_on() -> None:
    document = a_meetings_document()
    for data in mutations([msgspec.msgpack.encode(document)], CASES // 3):
        room = ScriptedRoom()
        room.begin("1")
        room.advance(4)
        room.archive.order(room.name, *document.facts[:1])
        for held in (it.rooms[room.name].orders for it in room.archive.servers):
            held[document.meeting] = held[document.meeting][0], data
        assert room.pages
