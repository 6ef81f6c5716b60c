"""This machine's part of a run, from the boot of its stations to their end."""

import asyncio
import json
import secrets
import signal
import sys
from contextlib import suppress
from functools import partial

from tqdm import tqdm

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.lab.emulation.equipment import CLOSING_S
from micmesh.lab.emulation.faults import WATCHDOG_S, InjectedFault
from micmesh.lab.realtime.fault_injector import FaultInjector
from micmesh.lab.realtime.peers import Peers
from micmesh.lab.realtime.programs import Site, run_recorder
from micmesh.lab.realtime.stages import ArchiveStage, ProcessStage, ProxyStage, RoomStage
from micmesh.lab.realtime.supervisor import Role, Supervisor
from micmesh.lab.runs.run_folder import Crash, Manifest, gather_logs

_TEND_EVERY_S = 0.25
_SET_CLOCK_EVERY_S = 3.0
_OTHER_CLIENTS_S = 5.0
_RECORDER_GRACE_S = 10.0  # to finish its files, after its deadline


class Session:
    def __init__(
        self, site: Site, manifest: Manifest, supervisor: Supervisor, archive: ArchiveStage, peers: Peers
    ) -> None:
        self._site = site
        self._manifest = manifest
        self._supervisor = supervisor
        self._peers = peers
        self._duration_s = site.job.scenario.duration_s
        self._recording_ended = asyncio.Event()
        self._recording_failed = False
        self._recorded_at_s = 0.0  # when the recording was last seen to go on
        placement = site.placement
        # Several machines must all come to the same room keys, and the token is the one secret that they share.
        secret = (placement.token or "").encode() if len(placement.machines) > 1 else secrets.token_bytes()
        rooms = [room for room in site.job.scenario.rooms if room.name in placement.rooms_here]
        self._rooms = [RoomStage(supervisor, site, room, secret) for room in rooms]
        has_rejoined = len(manifest.machines.get(str(placement.me), {}).get("joined_at", ())) > 1
        self._proxies = ProxyStage(supervisor, site, has_rejoined)
        self._stages: list[ProcessStage] = [archive, self._proxies, *self._rooms]
        self.injector = FaultInjector(site, self._stages, peers, self._record_strike)

    def boot(self) -> None:
        """What all rooms share starts first, while the machine is still idle."""
        for proxy in self._proxies.roles:
            self._proxies.start(proxy)
        if self._site.placement.me == 0:
            self._supervisor.start(Role("recorder"), lambda: partial(run_recorder, self._site))
        for room in self._rooms:
            room.tend_relay()
            room.start_bridge()
            for station in room.roles:
                room.start(station)

    async def run(self) -> bool:
        """Returns when the recording is over, and says whether it is whole."""
        async with asyncio.TaskGroup() as group, self.injector.injecting():
            chores = [group.create_task(self._tend())]
            if self._site.placement.me != 0:
                chores += [group.create_task(self._keep_time()), group.create_task(self._await_the_close())]
            await self._measure()
            await self._await_the_recording()
            await self._await_other_clients()
            for chore in chores:
                chore.cancel()
        return not self._recording_failed

    def close(self) -> None:
        self._supervisor.dismiss("node", "gateway", "bridge", "radio", "door", "recorder")
        gather_logs(self._site.job.folder)

    async def _measure(self) -> None:
        """CPU counts only while the rooms sound, so that idle seconds before and after do not flatter it."""
        await self.injector.sleep_until(0)
        from_s = self._site.time.now_s()
        self._supervisor.start_metering()
        await self.injector.sleep_until(self._duration_s / 2)
        await asyncio.to_thread(self._supervisor.sample_the_largest_nodes)
        await self.injector.sleep_until(self._duration_s)
        seconds, cpu_s = self._site.time.now_s() - from_s, self._supervisor.cpu_s()
        await asyncio.to_thread(self._supervisor.sample_memory)
        usage = {"seconds": seconds, "processes": self._supervisor.usage(cpu_s)}
        (self._site.job.folder / "usage.json").write_text(json.dumps(usage))

    async def _await_the_recording(self) -> None:
        """For as long as it grows, or on another machine, as long as the recorder's machine answers."""
        events, size = self._site.job.folder / "events.jsonl", 0
        while not self._recording_ended.is_set():
            if (grown := events.stat().st_size if events.exists() else 0) > size:
                size, self._recorded_at_s = grown, self._site.time.now_s()
            if self._site.time.now_s() > max(self._recorded_at_s, self._duration_s) + CLOSING_S + _RECORDER_GRACE_S:
                self._recording_failed = self._site.placement.me == 0
                return
            await asyncio.sleep(_TEND_EVERY_S)

    async def _await_other_clients(self) -> None:
        """One that is still being given the last of history would otherwise be cut off with the gateways."""
        placement = self._site.placement
        if placement.me == 0:
            with suppress(InputError, TimeoutError):
                async with asyncio.timeout(_OTHER_CLIENTS_S):
                    client = Client(placement.proxy_urls, placement.token)
                    while any(room["clients"] for room in (await client.request("GET", "rooms"))["rooms"]):
                        await asyncio.sleep(_TEND_EVERY_S)

    async def _tend(self) -> None:
        total_s = round(self._duration_s)
        with tqdm(desc="running", total=total_s, bar_format="{desc} {bar} {n}/{total} s", disable=None) as bar:
            while True:
                for role, code in self._supervisor.reap():
                    self._exited(role, code)
                for room in self._rooms:
                    room.tend_relay()
                bar.update(min(total_s, max(0, int(self._site.time.now_s()))) - bar.n)
                await asyncio.sleep(_TEND_EVERY_S)

    def _exited(self, role: Role, code: int) -> None:
        places = [(stage.faults, victim) for stage in self._stages for victim in stage.victims_in(role)]
        was_told_to = code == -signal.SIGTERM and any(faults.is_down(victim) for faults, victim in places)
        if code != 0 and not was_told_to:
            log, last_lines = self._supervisor.log_of(role), self._supervisor.last_lines(role, code)
            crash = Crash(self._site.time.lab.unix_s(), str(role), log, last_lines)
            if all(earlier.log != crash.log for earlier in self._manifest.crashes):
                tqdm.write(f"CRASH: {role} exited with {code}; see {self._site.job.folder / crash.log}", sys.stderr)
            self._manifest.crashes.append(crash)
        if role.kind == "recorder":
            self._recording_failed = code != 0
            self._recording_ended.set()
        for faults, victim in places:
            self.injector.later(WATCHDOG_S, partial(faults.revive, victim))

    def _record_strike(self, injected: InjectedFault) -> None:
        self._manifest.faults.append(injected.record(self._site.time.started_at))
        self.injector.later(0, partial(self._manifest.save, self._site.job.folder))
        tqdm.write(f"{injected.at_s:6.1f} s  {injected}")
        sys.stdout.flush()  # into a pipe, it would otherwise come only when the run is over

    async def _keep_time(self) -> None:
        lab = self._site.time.lab
        while True:
            if (offset := await self._peers.set_clock(lab, gently=True)) is not None:
                entry = {"machine": self._site.placement.me, "at": lab.unix_s(), **offset._asdict()}
                with (self._site.job.folder / "offsets.jsonl").open("a") as log:
                    print(json.dumps(entry), file=log)
            await asyncio.sleep(_SET_CLOCK_EVERY_S)

    async def _await_the_close(self) -> None:
        await self.injector.sleep_until(self._duration_s)
        while (status := await self._peers.status(0)) is None or not status.closed:
            self._recorded_at_s = self._recorded_at_s if status is None else self._site.time.now_s()
            await asyncio.sleep(_TEND_EVERY_S)
        self._recording_ended.set()
