"""A venue as docs/manual/venue.md starts it: every part a process on its own machine. `play` tells a story on it."""

import asyncio
import json
import math
import os
import shutil
import ssl
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar
from unittest.mock import patch

import aiohttp

from micmesh import vital
from micmesh.archive import spans
from micmesh.archive.servers import gateway_token
from micmesh.archive.stores import Servers
from micmesh.client import Client
from micmesh.common import InputError, room_secret
from micmesh.devices.keys import fingerprint_of, read_identity
from micmesh.events import Event, Frame, from_message
from tests.field.judge import Order, Record, has_sent_the_archive
from tests.field.machines import MORTAL, Machines, address
from tests.patience import PatientClient

SECRET, ARCHIVE_SECRET, ROOM = "twenty characters or more", "for the archive", "aspen"
ARCHIVE = ["a0", "a1", "a2"]

S = TypeVar("S", bound="Site")

_MICMESH = sys.executable, "-m", "micmesh"
_LONGEST_STORY_S = 360
_HOLE_WAITS_S = 60  # for keepers to fill it, and the frames behind it wait too


class Site(Machines):
    """Whatever exits is started again, as under deploy/systemd."""

    def __init__(
        self,
        folder: Path,
        nodes: int = 8,
        talkers: int = 2,
        gateways: int = 2,
        by_name: bool = False,
        tls: bool = False,
    ) -> None:
        """`by_name` calls a machine MACHINE.venue.test. With `tls`, the gateways and the archive speak it."""
        super().__init__(folder)
        self.nodes, self.gateways = [f"n{n}" for n in range(nodes)], [f"g{n}" for n in range(gateways)]
        self.machines = [*ARCHIVE, *self.gateways, "door", *self.nodes]
        self._by_name = by_name
        self._web, self._nats, self._tls = ("https", "tls", self._certify()) if tls else ("http", "nats", ["--no-tls"])
        self.urls = [f"{self._nats}://{address(it)}:4222" for it in ARCHIVE]
        self.door = f"http://{address('door')}:8700"
        self.owner = Client(self.door, SECRET)
        self.record = Record()
        self._tasks: list[asyncio.Task[None]] = []
        self._pipes = self._play(talkers) if nodes else {}
        read_identity(folder / "g0.key")
        shutil.copy(folder / "g0.key", folder / "g1.key")
        for machine in self.machines:
            self.plug_in(machine)

    def start(self, *machines: str) -> None:
        for machine in machines:
            if (stdin := self._pipes.get(machine, subprocess.DEVNULL)) >= 0:  # what was said while it was off is gone
                os.set_blocking(stdin, False)
                with suppress(BlockingIOError):
                    os.read(stdin, 2**20)
                os.set_blocking(stdin, True)
            words, secrets = self._command(machine)
            self.launch(machine, [*_MICMESH, *words], secrets, stdin)

    def sides(self, roles: list[str], servers: int) -> tuple[list[str], list[str]]:
        """For a split in which the leader keeps three nodes and so many archive servers. Neither side has the proxy."""
        return [roles[0], *self.nodes[:3], *ARCHIVE[:servers]], [roles[1], *self.nodes[3:], *ARCHIVE[servers:]]

    def notes(self, machine: str, kind: str) -> list[dict[str, Any]]:
        """The lines of its log that name this."""
        return [json.loads(line) for line in self.log(machine).splitlines() if f'"{kind}"' in line]

    async def ask(self, method: str, *path: str, body: object = None) -> dict[str, Any]:
        """Tries until the proxy and its gateway answer."""
        for _ in range(200):
            with suppress(InputError):
                return await self.owner.request(method, *path, body=body)
            await asyncio.sleep(0.25)
        return await self.owner.request(method, *path, body=body)

    async def status(self) -> dict[str, Any]:
        return await self.ask("GET", "rooms", ROOM, "status")

    async def order(self, action: str, *, insists: bool = False) -> dict[str, Any]:
        """Opens, mutes, unmutes or closes a meeting. If that is refused, the answer has only an `error`.

        One that `insists` is repeated while a server does not answer.
        """
        client = PatientClient(self.door, SECRET) if insists else self.owner
        path = ["rooms", ROOM, "meetings", *([] if action == "open" else ["latest", action])]
        asked_at = self.record.now()
        body = {"title": "Board", "retention_days": 30} if action == "open" else None
        pinging = asyncio.create_task(self._ping_behind_a_request())
        try:
            answer = await client.request("POST", *path, body=body)
        except InputError as error:
            answer = {"error": str(error)}
        finally:
            pinging.cancel()
        answered_at = self.record.now()
        read_by = pinging.result() if pinging.done() else answered_at
        self.record.orders.append(Order(action, asked_at, answered_at, bool(answer.get("confirmed")), read_by))
        self.say(
            action,
            {key: answer[key] for key in ("error", "state", "confirmed", "unmuted_nodes") if key in answer},
            f"read within {read_by - asked_at:.2f} s",
        )
        return answer

    async def gateway_says(self, gateway: str, resource: str) -> Any:
        """None if it does not answer."""
        url = f"{self._web}://{address(gateway)}:8700/v1/rooms/{ROOM}/{resource}"
        headers = {"Authorization": f"Bearer {room_secret(SECRET, ROOM)}"}
        with suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(0.7), aiohttp.ClientSession(headers=headers) as session:
                return await (await session.get(url, ssl=False)).json()
        return None

    async def roles(self) -> list[str]:
        """The leader, and then the standby."""
        terms = {it: await self.gateway_says(it, "term") or 0 for it in self.gateways}
        return sorted(terms, key=terms.__getitem__, reverse=True)

    async def begin(self, saved: int = 200) -> list[str]:
        """Starts everything, and returns `roles` once a meeting is open, clients listen and frames are saved."""
        self.start(*self.machines)
        self._tasks += [asyncio.create_task(it) for it in (self._restart_what_exits(), self._narrate())]
        while len((fleet := await self.ask("GET", "rooms", ROOM, "fleet"))["waiting"]) < len(self.nodes):
            await asyncio.sleep(0.5)
        await self.ask("POST", "rooms", ROOM, "fleet", body={"nodes": fleet["waiting"]})
        while "catching_up" in (status := await self.status())["alarms"] or status["coordinator"] is None:
            await asyncio.sleep(0.5)
        clients = {"events": self.owner.events(ROOM), "frames": self.owner.frames(ROOM), "raw": self._raw_client()}
        self._tasks += [asyncio.create_task(self._follow(*it)) for it in clients.items()]
        await self.order("open", insists=True)
        while (await self.status())["totals"]["saved_frames"] < saved:
            await asyncio.sleep(0.5)
        while not await self.gateway_says((roles := await self.roles())[0], "term"):  # the leader answered too late
            await asyncio.sleep(0.5)
        return roles

    async def finish(self, settle_s: float = 20, *, until_saved: bool = False) -> None:
        """Closes the meeting once the room has had so long to mend. Then it reads history and the archive.

        Those two can be compared only with `until_saved`, since the search of an outage may still add streams.
        """
        await asyncio.sleep(settle_s)
        self.record.settled_at = self.record.now()
        await self.order("close")
        for turn in range(40):
            await asyncio.sleep(0.5)
            if not (status := await self.status())["streams"] and not status["unsaved_s"] and turn > 8:
                break
        self.say("at the end:", status["troubles"])
        while until_saved and (await self.ask("GET", "rooms", ROOM, "meetings", "latest"))["saving"]:
            await asyncio.sleep(0.5)
        reading = asyncio.create_task(self._follow("history", self.owner.events(ROOM, from_start=True)))
        for _ in range(12):  # history has no end, so it is read until no more comes
            frames = len(self.record.of("history", Frame))
            await asyncio.sleep(5)
            if 0 < frames == len(self.record.of("history", Frame)):
                break
        if span := await spans.held(store := Servers(self.urls, ARCHIVE_SECRET), ROOM):
            async for frame, _ in spans.frames_of(store, ROOM, spans.Span(span.start, span.stop + 1)):
                self.record.note("archive", frame)
        give_up_at = self.record.now() + _HOLE_WAITS_S
        while until_saved and not has_sent_the_archive(self.record) and self.record.now() < give_up_at:
            self.say("the clients lack some of the archive")
            await asyncio.sleep(5)
        reading.cancel()
        await self._run_on_the_archive("export", "--out", str(self.folder / "export"))
        await self._run_on_the_archive("verify")

    async def stop(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        logs = (self.log(node) for node in self.nodes if (self.folder / f"{node}.log").exists())
        self.record.slips = [json.loads(it)["at"] for log in logs for it in log.splitlines() if "slipped" in it]

    async def _ping_behind_a_request(self) -> float:
        """Returns when the proxy had answered a ping that left after a request that has just been begun.

        That takes milliseconds, unless this process or the proxy gets no processor. The first ping runs level with the
        request, so it takes two.
        """
        with suppress(aiohttp.ClientError, OSError):
            for _ in range(2):
                async with aiohttp.ClientSession() as session, session.get(f"{self.door}/ping"):
                    pass
            return self.record.now()
        return -math.inf

    async def _run_on_the_archive(self, command: str, *options: str) -> None:
        process = await asyncio.create_subprocess_exec(
            *(*_MICMESH, "archive", command, ",".join(self.urls), ROOM, *options),
            env=os.environ | {"MICMESH_ARCHIVE_TOKEN": ARCHIVE_SECRET},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        said, _ = await process.communicate()
        if process.returncode:
            self._fail("command failed", command, said.decode()[-300:])

    async def _follow(self, client: str, events: AsyncIterator[Event]) -> None:
        try:
            async for event in events:
                self.record.note(client, event)
        except Exception as error:
            self._fail("client failed", client, repr(error))

    async def _raw_client(self) -> AsyncIterator[Event]:
        """As a browser, it never pings. When it is closed it comes again, as a fresh client."""
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {SECRET}"}) as session:
            while True:
                with suppress(aiohttp.ClientError, OSError):
                    async for message in await vital.within(session.ws_connect(f"{self.door}/v1/rooms/{ROOM}/live"), 5):
                        if isinstance(message.data, str | bytes):
                            yield from_message(message.data)
                await asyncio.sleep(0.2)

    async def _restart_what_exits(self) -> None:
        while True:
            await asyncio.sleep(0.2)
            for machine, process in list(self.processes.items()):
                if process.poll():
                    self._fail("crash", machine, process.returncode, self.log(machine)[-300:])
                if process.returncode is not None:
                    self.kill(machine)
                    self.start(machine)

    async def _narrate(self) -> None:
        """Prints who leads and which alarms there are, for whoever reads a failure."""
        last = None
        while True:
            terms = {it: await self.gateway_says(it, "term") for it in self.gateways}
            try:
                alarms = (await vital.within(self.owner.status(ROOM), 1))["alarms"]
            except (InputError, TimeoutError):
                alarms = ["no answer"]
            if (terms, alarms) != last:
                self.say("    terms", terms, "alarms", *alarms)
            last = terms, alarms
            await asyncio.sleep(1)

    def _fail(self, kind: str, *details: object) -> None:
        self.say(kind, *details)
        self.record.failures.append((kind, details))

    def _command(self, machine: str) -> tuple[list[object], dict[str, str]]:
        def host(it: str) -> str:
            return f"{it}.venue.test" if self._by_name else address(it)

        archive = "--archive", ",".join(f"{self._nats}://{host(it)}:4222" for it in ARCHIVE)
        secrets, disk = {"MICMESH_TOKEN": SECRET, "MICMESH_ARCHIVE_TOKEN": ARCHIVE_SECRET}, self.folder / machine
        if machine in ARCHIVE:
            servers = "--servers", ",".join(map(host, ARCHIVE))
            return ["archive-server", machine[1], *servers, "--rooms", ROOM, "--disk", self.folder, *self._tls], secrets
        if machine in self.gateways:
            words = ["gateway", ROOM, "--key", f"{disk}.key", "--host", "0.0.0.0", "--interface", "eth0", *archive]
            secrets["MICMESH_TOKEN"] = room_secret(SECRET, ROOM)
            secrets["MICMESH_ARCHIVE_TOKEN"] = gateway_token(ARCHIVE_SECRET, ROOM)
            return [*words, *self._tls, *["--standby"] * (len(self.gateways) > 1)], secrets
        if machine == "door":
            gateways = ",".join(f"{self._web}://{host(it)}:8700" for it in self.gateways)
            return ["door", f"{ROOM}={gateways}", "--state", disk, "--host=0.0.0.0", "--no-tls", *archive], secrets
        trust = "--trust", fingerprint_of(self.folder / "g0.key")
        return ["node", machine, "--stdin", "--disk", disk, "--interface", "eth0", *trust], {}

    def _certify(self) -> list[object]:
        """The certificate is trusted beside the system's usual authorities."""
        cert, key, trusted = (self.folder / it for it in ("cert.pem", "key.pem", "trusted.pem"))
        names = ",".join(f"IP:{address(it)},DNS:{it}.venue.test" for it in (*ARCHIVE, *self.gateways))
        words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=venue -days 1"
        options = "-addext", f"subjectAltName={names}", "-out", cert, "-keyout", key
        subprocess.run([*words.split(), *options], check=True, capture_output=True)
        trusted.write_text(Path(ssl.get_default_verify_paths().cafile).read_text() + cert.read_text())
        self.enter_context(patch.dict(os.environ, SSL_CERT_FILE=str(trusted)))
        return ["--tls-cert", cert, "--tls-key", key]

    def _play(self, talkers: int) -> dict[str, int]:
        """Starts the sound, and returns the pipe from which each node reads it."""
        outlets, inlets = zip(*(os.pipe() for _ in self.nodes), strict=True)
        for end in (*outlets, *inlets):
            self.callback(os.close, end)
        words = [*MORTAL, sys.executable, "-m", "tests.field.player", *map(str, (talkers, *inlets))]
        player = subprocess.Popen(words, stdout=subprocess.PIPE, pass_fds=inlets, cwd=Path(__file__).parents[2])
        self.enter_context(player)
        self.callback(player.kill)
        assert player.stdout and not player.stdout.read()
        self.began_at = time.time()
        return dict(zip(self.nodes, outlets, strict=True))


def play(story: Callable[[Site], Coroutine[Any, Any, None]], folder: Path, **options: Any) -> Record:
    """Tells a story on a new `Site` with these options. It takes about two minutes and three cores."""
    return tell(story, Site(folder, **options))


def tell(story: Callable[[S], Coroutine[Any, Any, None]], site: S) -> Record:
    async def to_the_end() -> None:
        try:
            await vital.within(story(site), _LONGEST_STORY_S)
        finally:
            await site.stop()

    with site:
        asyncio.run(to_the_end())
    site.record.began_at = site.began_at
    return site.record
