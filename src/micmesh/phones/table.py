"""The devices of one room: who may join, who has a seat, what each may send, and the files that keep all that."""

import asyncio
import hmac
import logging
import secrets
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from micmesh import durable, vital
from micmesh.bridge.bridge import MOST_DEVICES, Bridge
from micmesh.common import MALFORMED
from micmesh.devices.bridged_sound import host_s
from micmesh.phones.device import Device, Line, Record
from micmesh.phones.nodes import NodePool
from micmesh.phones.receiver import Bounds
from micmesh.phones.redating import Redating
from micmesh.phones.wire import ID_BYTES, KEY_BYTES, Report, Token
from micmesh.reserved_file import ReservedFile
from micmesh.web.access import RefusalError, UnfinishedError

FULL = f"this room has {MOST_DEVICES} devices already, which is all that it takes; try again when one has left"
_YIELDS_AFTER_S = 15.0  # a device that is away for so long loses its seat to a newcomer, in a full room
_LEAVES_AFTER_S = 300.0  # and for so long, in any room
_MOST_ADDED = 200
_FOLLOW_EVERY_S, _JOB_EVERY_S = 0.02, 0.05
_BOUNDS_BYTES = 8192  # for every seat
_log = logging.getLogger(__name__)


class _Stored(Struct):
    invitation: str
    devices: list[Record]


class Table:
    def __init__(self, file: Path, nodes: NodePool, bridge: Bridge) -> None:
        self._file, self._nodes, self._bridge = file, nodes, bridge
        self._saving, self._saved = asyncio.Lock(), b""
        self._bounds_file = ReservedFile(file.with_name("phone-bounds"), _BOUNDS_BYTES)
        self._bounds = _decode_bounds(self._bounds_file.record)  # an earlier bridge's, by device
        self._has_new_bounds = asyncio.Event()
        self._redating = Redating()
        stored = _read(file)
        self.invitation = stored.invitation  # the secret of the link
        self.devices: dict[bytes, Device] = {}  # by id
        for device in map(self._enter, stored.devices):
            if device.record.node:
                device.seat(nodes.take(device.record.node))

    def holder_of(self, token: str) -> Device | None:
        with suppress(ValueError):
            offered = Token.parse(token)
            if (device := self.devices.get(offered.id)) and hmac.compare_digest(offered.text, device.token.text):
                return device
        return None

    def invites(self, offered: str) -> bool:
        return hmac.compare_digest(offered.encode(errors="replace"), self.invitation.encode())

    def change_the_link(self) -> None:
        self.invitation = _new_invitation()

    def add_phone(self, name: str) -> Device:
        self._make_room()
        (device := self._enter(Record(_new_token(), name, "phone"))).seat(self._nodes.take())
        return device

    def add_card(self, name: str, number: int) -> Device:
        self.remove_card(number)
        self._make_room()
        (device := self._enter(Record(_new_token(), name, "card"))).seat(self._nodes.borrow(name, number))
        return device

    def add(self, name: str) -> Device:
        """It takes a seat whenever it is switched on."""
        if sum(it.record.kind == "added" for it in self.devices.values()) >= _MOST_ADDED:
            raise RefusalError(409, f"{_MOST_ADDED} devices have been added already; remove some")
        return self._enter(Record(_new_token(), name, "added"))

    def remove(self, device: Device) -> None:
        """A phone knows the link, so that changes too."""
        if device.record.kind == "phone":
            self.change_the_link()
        device.dismiss(device.receiver.run, "The operator has removed this device from the room.")
        self._unseat(device)
        self.devices.pop(device.token.id, None)

    def remove_card(self, number: int) -> None:
        for device in [it for it in self.devices.values() if it.node and it.node.folder.name == f"node-{number}"]:
            self.remove(device)

    def take_report(self, device: Device, report: Report, line: Line, now_s: float) -> None:
        """A fresh one shows that the device is there, and on that line."""
        run = device.receiver.run
        device.follow_its_node(now_s)
        is_rival = line is not device.line and device.must_wait(report.run, now_s)
        if not is_rival and device.receiver.take_report(report, now_s):
            if line is not device.line:
                device.dismiss(None if run == report.run else run, "This device has joined again, in another tab.")
            device.line, device.heard_at_s = line, now_s
            try:
                if not device.node:
                    self._make_room()
                    device.seat(self._nodes.take())
            except RefusalError as refusal:
                device.refusal = str(refusal)
            device.join_the_bridge(now_s)
            device.forgo_what_others_have_heard(now_s)
        line.send(device.order(report.run, now_s))

    async def save(self) -> None:
        async with self._saving:
            for device in self.devices.values():
                device.note_its_count()
            records = [it.record for it in self.devices.values() if it.record.kind != "card"]
            if (content := msgspec.json.encode(_Stored(self.invitation, records))) != self._saved:
                try:
                    await asyncio.to_thread(durable.replace_file, self._file, content)
                except OSError as error:
                    raise UnfinishedError(f"that is in force, but cannot be stored: {error.strerror}") from None
                self._saved = content

    async def store_the_bounds(self) -> None:
        """A node confirms no stop until this has returned. Raises OSError."""
        seated = {device: device.receiver.bounds for device in self.devices.values() if device.node}
        bounds = {device.token.id: its for device, its in seated.items()}
        await asyncio.to_thread(self._bounds_file.write, msgspec.msgpack.encode(bounds))
        for device, its in seated.items():
            device.stored_bounds = its

    async def run(self) -> None:
        async with vital.alongside(self._keep_in_step(), self._keep_saving(), self._keep_the_bounds()):
            while True:
                await asyncio.sleep(_FOLLOW_EVERY_S if self.devices else 1)
                self.follow(host_s())

    def follow(self, now_s: float) -> None:
        seated = [it for it in self.devices.values() if it.node]
        self._redating.follow([device.receiver for device in seated], now_s)
        for device in seated:
            device.follow_its_node(now_s)
            device.give_what_has_waited(now_s)
            device.release_what_is_safe(now_s)
            if device.receiver.bounds != device.stored_bounds:
                self._has_new_bounds.set()
            if device.record.kind == "card":
                continue
            if device.node and device.node.is_revoked:
                self.remove(device)
            elif now_s > device.heard_at_s + _LEAVES_AFTER_S:
                self._unseat(device)

    async def _keep_in_step(self) -> None:
        while True:
            await asyncio.sleep(_JOB_EVERY_S if self.devices else 1)
            if job := self._bridge.take_job(host_s()):
                self._bridge.finish(await asyncio.to_thread(job), host_s())

    async def _keep_saving(self) -> None:
        while True:
            with suppress(RefusalError):
                await self.save()
            await asyncio.sleep(1)

    async def _keep_the_bounds(self) -> None:
        """The first write sets the space aside, so that a disk that fills later still takes a stop."""
        while True:
            self._has_new_bounds.clear()
            try:
                await self.store_the_bounds()
            except OSError as error:
                _log.warning("no stop can be stored, or confirmed", extra={"problem": str(error)})
                await asyncio.sleep(1)
            else:
                await self._has_new_bounds.wait()

    def _enter(self, record: Record) -> Device:
        device = Device(record, self._bridge, self._redating, host_s(), self._bounds.get(Token.parse(record.token).id))
        self.devices[device.token.id] = device
        return device

    def _make_room(self) -> None:
        seated = [it for it in self.devices.values() if it.node]
        if len(seated) >= MOST_DEVICES:
            away = [it for it in seated if it.record.kind != "card" and host_s() > it.heard_at_s + _YIELDS_AFTER_S]
            if not away:
                raise RefusalError(409, FULL)
            self._unseat(min(away, key=lambda it: it.heard_at_s))

    def _unseat(self, device: Device) -> None:
        if node := device.node:
            (self._nodes.give_back if device.record.kind == "card" else self._nodes.release)(node)
        device.unseat()
        device.dismiss(None, "")
        if device.record.kind != "added":
            del self.devices[device.token.id]


def _new_token() -> str:
    return secrets.token_hex(ID_BYTES + KEY_BYTES)


def _new_invitation() -> str:
    return secrets.token_hex(16)


def _decode_bounds(record: bytes) -> dict[bytes, Bounds]:
    return msgspec.msgpack.decode(record, type=dict[bytes, Bounds]) if record else {}


def _read(file: Path) -> _Stored:
    """Without a sound file nobody is let in, until they have the new link."""
    try:
        stored = msgspec.json.decode(file.read_bytes(), type=_Stored)
        for record in stored.devices:
            Token.parse(record.token)
        return stored
    except FileNotFoundError:
        pass
    except MALFORMED as error:
        _log.warning("the list of devices is damaged, so each must join again", extra={"problem": str(error)})
    return _Stored(_new_invitation(), [])
