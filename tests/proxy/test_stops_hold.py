"""A stop holds from when it arrives, whatever its connection (DN4) or the proxy's disk (LT1) does."""

import asyncio
import os
import socket
import ssl
import struct
import sys
import threading
import time
from contextlib import suppress
from dataclasses import replace
from functools import cache

import aiohttp
import pytest
import uvloop

from micmesh.orders.facts import Stop
from micmesh.proxy.meetings.liaison import Liaison
from micmesh.proxy.meetings.stalls import Stalls
from micmesh.proxy.meetings.venue import Meetings
from micmesh.web import connections
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import free_access, live_room, proxy, venue
from tests.patience import PatientClient
from tests.proxy.knowledge import with_an_archive
from tests.proxy.test_access import SECRET
from tests.proxy.test_meetings import until

MEETINGS = "rooms", "aspen", "meetings"
OPENING = {"title": "Board", "retention_days": 1}


def request_for(action, body=b"", missing_bytes=0):
    head = f"POST /v1/rooms/aspen/meetings/current/{action} HTTP/1.1\r\nHost: localhost\r\n"
    return (
        f"{head}Authorization: Bearer {SECRET}\r\nContent-Length: {len(body) + missing_bytes}\r\n\r\n".encode() + body
    )


def send_and_hang_up(port, request, way, trusting=None):
    """Returns the answer, if that way of hanging up leaves it to be read."""
    with socket.create_connection(("127.0.0.1", port), 60) as plain:
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if way == "reset":
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with trusting.wrap_socket(plain, server_hostname="127.0.0.1") if trusting else plain as line:
            line.sendall(request)
            if way == "half":
                line.shutdown(socket.SHUT_WR)
                return line.recv(4096)
    return b""


def stops_in(room):
    return room.ledger.meeting(room.ledger.latest.meeting).all(Stop)


@pytest.mark.slow
@pytest.mark.parametrize(("way", "has_tls"), [("close", False), ("half", False), ("reset", False), ("close", True)])
def test_a_stop_that_was_read_whole_is_carried_out_and_logged_though_its_sender_hangs_up(
    tmp_path, monkeypatch, way, has_tls
):
    async def story():
        gateway, access, trusting = free_access(SECRET), free_access(SECRET), None
        if has_tls:
            access = replace(access, tls_cert=(certificate := self_signed(tmp_path / "venue.pem")))
            monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
            trusting = ssl.create_default_context(cafile=certificate)
            trusting.maximum_version = ssl.TLSVersion.TLSv1_2  # so that the proxy has read the request before it writes
        async with (
            (room := live_room()).serving(gateway),
            proxy({"aspen": gateway.url}, access, lab_opens_at=None, state=tmp_path),
        ):
            await (owner := PatientClient(access.url, SECRET)).request("POST", *MEETINGS, body=OPENING)
            for action, body in ("mute", b""), ("mute", b"{}"), ("close", b""):
                await owner.request("POST", *MEETINGS, "current", "unmute")
                answer = await asyncio.to_thread(
                    send_and_hang_up, access.port, request_for(action, body), way, trusting
                )
                await until(lambda: room.ledger.live is None)
                assert answer.startswith(b"HTTP/1.1 200") == (way == "half")
            await until(lambda: '"did": "close", "status": 200' in (tmp_path / "access.jsonl").read_text())

    uvloop.run(story())


@pytest.mark.slow
def test_a_start_whose_sender_has_gone_is_dropped_and_so_is_a_stop_that_is_cut_short(tmp_path):
    async def story():
        async with venue(room := live_room(), SECRET, lab_opens_at=None) as access:
            await (owner := PatientClient(access.url, SECRET)).request("POST", *MEETINGS, body=OPENING)
            await owner.request("POST", *MEETINGS, "current", "mute")
            for request in request_for("unmute"), request_for("close", b"{", missing_bytes=1):
                send_and_hang_up(access.port, request, "close")  # on the loop, so that both arrive together
            await asyncio.sleep(1)
            assert (await owner.request("GET", *MEETINGS, "latest"))["state"] == "muted" and room.ledger.live is None

    uvloop.run(story())


@pytest.mark.slow
def test_a_close_that_was_given_up_at_a_stalled_proxy_does_not_reach_the_next_meeting(tmp_path, monkeypatch):
    async def story():
        async with venue(live_room(), SECRET, lab_opens_at=None, state=tmp_path) as access:
            await (owner := PatientClient(access.url, SECRET)).request("POST", *MEETINGS, body=OPENING)
            monkeypatch.setattr(Stalls, "may_have_waited", lambda *_: True)  # that was at another proxy, in the stall
            send_and_hang_up(access.port, request_for("close"), "close")
            await until(lambda: '"did": "close"' in (tmp_path / "access.jsonl").read_text())
            assert (await owner.request("GET", *MEETINGS, "latest"))["state"] == "open"
            assert (await owner.request("POST", *MEETINGS, "current", "close"))["state"] == "closed"

    uvloop.run(story())


@pytest.mark.slow
@pytest.mark.parametrize(
    ("action", "had_connected"),
    [
        ("close", True),
        pytest.param("close", False, marks=pytest.mark.xfail(strict=True, reason="BA2: it looks like a new order")),
        pytest.param("mute", True, marks=pytest.mark.xfail(strict=True, reason="BA2: it may be a new order")),
    ],
)
def test_a_stop_that_was_given_up_on_its_way_does_not_reach_the_next_meeting(
    tmp_path, monkeypatch, action, had_connected
):
    """BA1: its packets were lost after it had connected. Otherwise a relay has held all of it."""
    monkeypatch.setattr(connections, "_HEAD_WITHIN_S", 600)  # however slow this machine is
    monkeypatch.setattr(Stalls, "may_have_waited", lambda *_: False)

    def logged():
        return (tmp_path / "access.jsonl").read_text().count(f'"did": "{action}"')

    async def story():
        async with venue(live_room(), SECRET, lab_opens_at=None, state=tmp_path) as access:
            await (owner := PatientClient(access.url, SECRET)).request("POST", *MEETINGS, body=OPENING)
            with socket.socket() as line:
                if had_connected:
                    line.connect(("127.0.0.1", access.port))
                await owner.request("POST", *MEETINGS, "current", "close")
                await owner.request("POST", *MEETINGS, body=OPENING)
                await until(lambda: (tmp_path / "access.jsonl").read_text().count('"did": "open"') >= 2)
                before = logged()
                if not had_connected:
                    line.connect(("127.0.0.1", access.port))
                line.sendall(request_for(action))
            await until(lambda: logged() > before)
            assert (await owner.request("GET", *MEETINGS, "latest"))["state"] == "open"

    uvloop.run(story())


@pytest.mark.slow
def test_a_close_that_was_given_up_asks_even_a_gateway_that_was_silent_when_last_asked(tmp_path, monkeypatch):
    """BA1: its proxy was cut off too, and has yet to hear of the next meeting."""
    monkeypatch.setattr(connections, "_HEAD_WITHIN_S", 600)
    exchange, is_cut = Liaison._exchange, asyncio.Event()

    async def exchange_unless_cut(liaison, at, live):
        if liaison.room.file._path.is_relative_to(tmp_path / "cut") and is_cut.is_set():
            liaison._each[at].is_in_touch = False
            silent.append(liaison)
            return False
        return await exchange(liaison, at, live)

    async def story():
        gateway, first, second = (free_access(SECRET) for _ in range(3))
        async with (
            live_room().serving(gateway),
            proxy({"aspen": gateway.url}, first, lab_opens_at=None, state=tmp_path / "cut"),
            proxy({"aspen": gateway.url}, second, lab_opens_at=None, state=tmp_path / "other"),
        ):
            await PatientClient(first.url, SECRET).request("POST", *MEETINGS, body=OPENING)
            with socket.create_connection(("127.0.0.1", first.port)) as line:
                is_cut.set()
                await (owner := PatientClient(second.url, SECRET)).request("POST", *MEETINGS, "current", "close")
                await owner.request("POST", *MEETINGS, body=OPENING)
                await until(lambda: silent)
                monkeypatch.setattr("micmesh.proxy.meetings.liaison._TELL_AGAIN_S", 600)
                count = len(silent)
                await until(lambda: len(silent) > count)  # and it asks no more by itself
                is_cut.clear()
                line.sendall(request_for("close"))
            await until(lambda: '"did": "close"' in (tmp_path / "cut" / "access.jsonl").read_text())
            assert (await PatientClient(first.url, SECRET).request("GET", *MEETINGS, "latest"))["state"] == "open"

    silent = []
    monkeypatch.setattr(Liaison, "_exchange", exchange_unless_cut)
    uvloop.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("by_the_line", [False, True])
def test_a_mute_is_dated_by_its_own_arrival(monkeypatch, by_the_line):
    """The proxy takes 2 s to get to a request. A line for mutes is open for as long before it is used."""

    async def story():
        async with (
            venue(room := live_room(), SECRET, lab_opens_at=None) as access,
            aiohttp.ClientSession(access.url) as session,
        ):
            await (owner := PatientClient(access.url, SECRET)).request("POST", *MEETINGS, body=OPENING)
            line = await session.ws_connect(f"/v1/rooms/aspen/mute?token={SECRET}")
            await asyncio.sleep(2)
            monkeypatch.setattr(Meetings, "await_first_reading", lambda _: asyncio.sleep(2))
            sent_at_s = time.monotonic()
            await (line.send_str("mute") if by_the_line else owner.request("POST", *MEETINGS, "current", "mute"))
            await until(lambda: stops_in(room))
            age_s = room.ledger.age_s(stops_in(room)[0])
            assert time.monotonic() - age_s > sent_at_s - 0.1
            assert by_the_line or age_s > 1

    asyncio.run(story())


@pytest.mark.slow
def test_a_mute_reaches_the_gateway_while_the_access_log_takes_no_write(tmp_path):
    def thaw():
        is_thawed.set()
        readers.append(os.open(drafts, os.O_RDONLY | os.O_NONBLOCK))

    async def story():
        async with venue(room := live_room(), SECRET, lab_opens_at=None, state=tmp_path) as access:
            await (owner := PatientClient(access.url, SECRET)).request("POST", *MEETINGS, body=OPENING)
            os.mkfifo(tmp_path / "stuck")  # which nobody can open for writing until somebody reads it
            (tmp_path / "stuck").replace(drafts)
            (in_any_case := threading.Timer(30, thaw)).start()
            try:
                assert (await owner.request("POST", *MEETINGS, "current", "mute"))["state"] == "muted"
                assert stops_in(room) and not is_thawed.is_set()
            finally:
                in_any_case.cancel()
                thaw()
            await until(lambda: '"did": "mute", "status": 200' in (tmp_path / "access.jsonl").read_text())

    drafts, is_thawed, readers = tmp_path / "access.pending", threading.Event(), []
    asyncio.run(story())
    for reader in readers:
        os.close(reader)


@cache
def touched_on_the_loop():
    """Returns a dictionary. While it has a folder as a key, that one's list gains what this thread does there."""

    def note(event, arguments):
        is_of_a_file = event in ("open", "sqlite3.connect") or event.startswith(("os.", "shutil.", "tempfile."))
        if watched and is_of_a_file and arguments and threading.current_thread() is threading.main_thread():
            for folder, touches in watched.items():
                if str(arguments[0]).startswith(folder):
                    touches.append((event, str(arguments[0])))

    watched = {}
    sys.addaudithook(note)  # which can never be taken off
    return watched


@pytest.mark.slow
@with_an_archive
def test_a_running_proxy_touches_its_folder_only_from_other_threads(tmp_path):
    async def story():
        async with (
            venue(live_room(), SECRET, lab_opens_at=None, state=tmp_path) as access,
            aiohttp.ClientSession(access.url) as session,
        ):
            await (owner := PatientClient(access.url, SECRET)).request("GET", "rooms")
            touched_on_the_loop()[str(tmp_path)] = touches = []
            try:
                await owner.request("POST", *MEETINGS, body=OPENING)
                assert (await session.get("/v1/rooms?token=wrong")).status == 401
                async with session.ws_connect(f"/v1/rooms/aspen/live?token={SECRET}"):
                    await owner.request("POST", *MEETINGS, "current", "mute")
                with suppress(aiohttp.ClientError):  # its child finds no archive, but has had its folder
                    await session.get(f"/v1/rooms/aspen/meetings/latest/export?token={SECRET}")
                await owner.request("POST", *MEETINGS, "current", "close")
                await asyncio.sleep(2.5)  # in which the drafts are dropped
            finally:
                touched_on_the_loop().clear()
        assert touches == []

    asyncio.run(story())
