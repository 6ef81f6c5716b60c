"""The lab's own web service: what the other machines may read of this one, and where the page strikes its faults."""

import math

import msgspec
from aiohttp import web

from micmesh.common import MALFORMED, InputError
from micmesh.lab import scenario as scenarios
from micmesh.lab.realtime.fault_injector import FaultInjector
from micmesh.lab.realtime.labtime import LabTime
from micmesh.lab.realtime.peers import Status
from micmesh.lab.scenario import Scenario
from micmesh.web.access import RefusalError
from micmesh.web.server import json_response


class LabService:
    def __init__(self, scenario: Scenario, lab: LabTime, status: Status) -> None:
        self.injector: FaultInjector | None = None  # while the rooms sound
        self._scenario = scenario
        self._lab = lab
        self._status = status

    def routes(self) -> list[web.AbstractRouteDef]:
        return [
            web.get("/v1/lab/status", self._get_status),
            web.get("/v1/lab/time", self._get_time),
            web.get("/v1/lab/strikes", self._get_strikes),
            web.get("/v1/lab/faults", self._get_faults),
            web.post("/v1/lab/faults", self._post_fault),
        ]

    async def _get_status(self, _: web.Request) -> web.Response:
        return json_response(self._status)

    async def _get_time(self, _: web.Request) -> web.Response:
        return json_response(self._lab.unix_s())

    async def _get_strikes(self, request: web.Request) -> web.Response:
        try:
            since_s = float(request.query.get("since_s", -math.inf))
        except ValueError:
            raise RefusalError(400, "since_s must be a number") from None
        struck = self.injector.struck if self.injector else []
        return json_response([injected for injected in struck if injected.at_s >= since_s])

    async def _get_faults(self, _: web.Request) -> web.Response:
        struck = self.injector.struck if self.injector else []
        return json_response({"faults": [injected.record(self._status.started_at or 0) for injected in struck]})

    async def _post_fault(self, request: web.Request) -> web.Response:
        if self.injector is None or self._status.started_at is None:
            raise RefusalError(409, "the rooms are not sounding")
        try:
            table = msgspec.json.decode(await request.read(), type=dict[str, object])
            scenario = scenarios.parse(msgspec.to_builtins(self._scenario) | {"fault": [table | {"at_s": 0}]})
            struck = await self.injector.strike_now(scenario.faults[0])
        except (*MALFORMED, InputError) as error:
            raise RefusalError(400, str(error)) from None
        return json_response({"faults": [injected.record(self._status.started_at) for injected in struck]})
