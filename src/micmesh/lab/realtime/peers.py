"""How machines keep in step. Each says how far it is, its time and whom its faults struck; none gives orders."""

import asyncio
import math
from typing import NamedTuple, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from micmesh.common import InputError
from micmesh.lab.emulation.faults import InjectedFault
from micmesh.lab.realtime.labtime import LabTime
from micmesh.lab.realtime.placement import Placement

_PATIENCE_S = 2.0
_ASK_AGAIN_S = 0.2
_TIME_PROBES = 16
_LARGEST_SLEW_S = 0.0005

_Answer = TypeVar("_Answer")


class Status(Struct):
    fingerprint: str  # of all that the machines must have been told alike
    started_at: float | None = None
    closed: bool = False  # the recording is over


class Offset(NamedTuple):
    host_ahead_s: float  # of this host's own Unix time over the lab's
    within_s: float  # how wrong this machine's idea of the lab's time can be


class Peers:
    def __init__(self, placement: Placement, session: aiohttp.ClientSession, fingerprint: str) -> None:
        self._placement = placement
        self._session = session
        self._fingerprint = fingerprint

    async def status(self, machine: int) -> Status | None:
        status = await self._get(machine, "status", Status)
        if status is not None and status.fingerprint != self._fingerprint:
            raise InputError(f"machine {machine} was started with another scenario or other options than this one")
        return status

    async def wait_for(self, machine: int) -> Status:
        while (status := await self.status(machine)) is None:
            await asyncio.sleep(_ASK_AGAIN_S)
        return status

    async def wait_for_start(self) -> float:
        while (started_at := (await self.wait_for(0)).started_at) is None:
            await asyncio.sleep(_ASK_AGAIN_S)
        return started_at

    async def strikes(self, machine: int, since_s: float) -> list[InjectedFault]:
        return await self._get(machine, f"strikes?since_s={since_s:f}", list[InjectedFault]) or []

    async def set_clock(self, lab: LabTime, *, gently: bool) -> Offset | None:
        """Sets the clock to the latest time that machine 0's has surely reached, going by several round trips.

        The middle of a round trip would be nearer on average, but a request waits longer than its answer at a busy
        machine 0, and a clock that is ahead makes frames seem quicker than they were.
        """
        least_behind_s, most_behind_s = -math.inf, math.inf
        for _ in range(_TIME_PROBES):
            asked_at = lab.unix_s()
            if (theirs := await self._get(0, "time", float)) is None:
                return None
            least_behind_s = max(least_behind_s, theirs - lab.unix_s())
            most_behind_s = min(most_behind_s, theirs - asked_at)
        step_s = least_behind_s
        if gently:  # never by enough to disturb a slot
            step_s = min(max(step_s, -_LARGEST_SLEW_S), _LARGEST_SLEW_S)
        lab.adjust(step_s)
        return Offset(lab.host_ahead_s(), max(most_behind_s - step_s, step_s - least_behind_s))

    async def _get(self, machine: int, path: str, kind: type[_Answer]) -> _Answer | None:
        url = f"{self._placement.lab_url(machine)}/v1/lab/{path}"
        try:
            async with asyncio.timeout(_PATIENCE_S), self._session.get(url) as response:
                if response.status == 401:
                    raise InputError(f"machine {machine} has another MICMESH_TOKEN than this one")
                return msgspec.json.decode(await response.read(), type=kind)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            return None
