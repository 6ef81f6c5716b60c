"""Faults that struck a whole machine from outside the lab, written out for each thing that ran on it."""

from collections.abc import Sequence
from typing import Any, Literal

from msgspec import Struct

from micmesh.common import InputError
from micmesh.lab.emulation.faults import InjectedFault
from micmesh.lab.runs.run_folder import Manifest
from micmesh.lab.scenario import Fault, Role
from micmesh.protocol.plan import GATEWAY_ID


class Outage(Struct, frozen=True, array_like=True):
    do: Literal["kill", "pause", "partition"]
    machine: int
    from_s: float  # since the rooms began to sound
    until_s: float


def entries(outage: Outage, parts: Sequence[Manifest]) -> list[dict[str, Any]]:
    """For run.json: as if a scenario had struck that machine's nodes, gateways and archive servers, and no more."""
    if (manifest := next((part for part in parts if str(outage.machine) in part.machines), None)) is None:
        raise InputError(f"--fault: none of the folders is machine {outage.machine}'s")
    share = manifest.machines[str(outage.machine)]
    if not 0 <= outage.from_s < min(outage.until_s, manifest.scenario["duration_s"]):
        raise InputError(
            "--fault: FROM must be a time within the run, in seconds from its start, and UNTIL a later one"
        )
    struck: list[tuple[Role, str | None, list[int]]] = [
        *(("any", room, nodes) for room, nodes in share["nodes"].items()),
        *(("gateway", room, [GATEWAY_ID]) for room in share["gateways"]),
        ("archive", None, share["servers"]),
    ]
    for_s = None if outage.until_s == float("inf") else outage.until_s - outage.from_s
    strikes = [
        InjectedFault(Fault(do=outage.do, target=target, for_s=for_s), outage.from_s, room, tuple(victims))
        for target, room, victims in struck
        if victims
    ]
    return [strike.record(manifest.started_at) | {"machine": outage.machine} for strike in strikes]
