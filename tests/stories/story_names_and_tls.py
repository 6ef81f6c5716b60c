"""A venue as the guide sets it up, whose machines go by name or speak TLS."""

import asyncio
import socket
import time
from asyncio import sleep
from contextlib import suppress
from pathlib import Path
from typing import Any

from micmesh.common import InputError
from tests.field import hosts
from tests.field.judge import broken
from tests.field.machines import address, needs_machines
from tests.field.site import ROOM, tell
from tests.stories.hall import IN_ROOM, Hall

pytestmark = needs_machines


class NameServer(asyncio.DatagramProtocol):
    """It knows venue.test. As under mDNS, nobody answers for a machine that is off."""

    def __init__(self, hall: Hall) -> None:
        self._hall = hall

    def connection_made(self, transport: Any) -> None:
        self._transport = transport

    def datagram_received(self, query: bytes, sender: tuple[str | Any, int]) -> None:
        question, machine = query[12 : query.index(0, 12) + 5], query[13 : 13 + query[12]].decode()
        if machine in self._hall.networks:
            answers = [b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(address(machine))] * (question[-3] == 1)
            head = query[:2] + b"\x81\x80\0\1\0" + bytes([len(answers)]) + bytes(4)
            self._transport.sendto(b"".join([head, question, *answers]), sender)


async def serve_names(hall: Hall, *addresses: str) -> list[Any]:
    hall.use_name_servers("".join(f"nameserver {it}\n" for it in addresses))
    hosts.ip(*(f"address replace {it}/24 dev switch" for it in addresses))
    loop = asyncio.get_running_loop()
    return [(await loop.create_datagram_endpoint(lambda: NameServer(hall), (it, 53)))[0] for it in addresses]


async def expect_service(hall: Hall, and_saving: bool = False) -> None:
    frame = None
    with suppress(TimeoutError, InputError):
        frame = await asyncio.wait_for(anext(hall.owner.frames(ROOM)), 12)
    hall.expect(frame, "a new client has a frame within 12 s")
    if and_saving:
        status = await hall.gateway_says((await hall.roles())[0], "status")
        hall.expect(status["unsaved_s"] <= 10, "saving goes on", status["troubles"])


def test_nobody_answers_for_the_name_of_a_server_that_is_off_and_another_server_restarts(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await serve_names(hall, "192.0.2.254")
        await hall.begin()
        hall.connect(f"{hall.door}{IN_ROOM}/captions")
        hall.power_off("a2")
        await sleep(20)
        await expect_service(hall)
        hall.restart("a0")
        await sleep(30)
        await expect_service(hall, and_saving=True)
        hall.start("a2")
        await hall.finish(25)

    assert not broken(tell(story, Hall(tmp_path, by_name=True)))


def test_the_first_name_server_falls_silent_and_the_leader_restarts(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        first, _ = await serve_names(hall, "192.0.2.253", "192.0.2.254")
        leader, _ = await hall.begin()
        first.pause_reading()
        await sleep(5)
        await expect_service(hall)
        hall.restart(leader)
        await sleep(30)
        await expect_service(hall, and_saving=True)
        first.resume_reading()
        await hall.finish(30)

    assert not broken(tell(story, Hall(tmp_path, by_name=True)))


def test_25_clients_come_back_when_a_leader_that_speaks_tls_loses_power(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        async def listen(client: int) -> None:
            async for frame in hall.owner.frames(ROOM):
                heard_until[client] = frame.captured_at

        heard_until = [0.0] * 25
        leader, _ = await hall.begin()
        await sleep(15)
        hall.connect(f"{hall.door}{IN_ROOM}/captions")
        await sleep(15)
        for client in range(len(heard_until)):
            hall.meanwhile(listen(client))
            await sleep(0.2)
        hall.power_off(leader)
        struck_at = time.time()
        await sleep(30)
        hall.expect(min(heard_until) > struck_at + 1, "every client comes back by itself")
        await hall.finish(10)

    assert not broken(tell(story, Hall(tmp_path, tls=True)))
