"""A run's folder: its scenario, its faults, and the lab's logs."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec

from micmesh.common import InputError
from micmesh.lab.scenario import Scenario

Line = TypeVar("Line")

_CUT_OFF_LOSS = 0.9


class _Struck(msgspec.Struct):
    at: float
    do: str
    target: int | str
    until: float | None = None
    room: str | None = None
    nodes: tuple[int, ...] = ()
    servers: tuple[int, ...] = ()
    stream: int | str | None = None
    disk: str = "kept"
    loss: float = 0.0
    shared_loss: float = 0.0
    with_gateway: bool = False
    landing_s: float = 0.0


class _RunFile(msgspec.Struct):
    started_at: float
    scenario: Scenario
    virtual: bool = False
    scenes: dict[str, str] = {}
    faults: list[_Struck] = []


@dataclass(frozen=True)
class Fault:
    at_s: float
    until_s: float  # infinite if it was for good
    do: str
    target: int | str
    room: str | None  # None if it concerns them all
    nodes: tuple[int, ...]
    servers: tuple[int, ...]  # of the archive
    stream: str | None
    disk: str  # after a kill
    loss: float  # of a fault of the radio
    with_gateway: bool = False  # a partition had the leading gateway on its nodes' side
    landing_s: float = 0.0  # until the victims of a kill had been signalled

    @property
    def stops_process(self) -> bool:
        return self.ends_process or self.do == "pause"

    @property
    def ends_process(self) -> bool:
        return self.do in ("kill", "restart")

    @property
    def hits_gateway(self) -> bool:
        """Whether it struck the leading gateway or cut it off. A standby's or a proxy's fault excuses nothing."""
        return self.loss >= _CUT_OFF_LOSS if self.do == "radio" else self.target == "gateway" or self.with_gateway


@dataclass(frozen=True)
class Run:
    folder: Path
    started_at: float
    scenario: Scenario
    virtual: bool
    scenes: dict[str, str]
    faults: tuple[Fault, ...]

    @classmethod
    def load(cls, folder: Path) -> Self:
        for name in ("run.json", "events.jsonl"):
            if not (folder / name).is_file():
                raise InputError(f"{folder} has no {name}; give the --out folder of a finished `micmesh run`")
        try:
            file = msgspec.json.decode((folder / "run.json").read_bytes(), type=_RunFile)
        except msgspec.DecodeError as error:
            raise InputError(f"{folder / 'run.json'} is damaged: {error}") from error
        faults = tuple(
            Fault(
                at_s=struck.at - file.started_at,
                until_s=math.inf if struck.until is None else struck.until - file.started_at,
                do=struck.do,
                target=struck.target,
                room=struck.room,
                nodes=struck.nodes,
                servers=struck.servers,
                stream=None if struck.stream is None else str(struck.stream),
                disk=struck.disk,
                loss=max(struck.loss, struck.shared_loss),
                with_gateway=struck.with_gateway,
                landing_s=struck.landing_s,
            )
            for struck in sorted(file.faults, key=lambda struck: struck.at)
        )
        return cls(folder, file.started_at, file.scenario, file.virtual, file.scenes, faults)

    def faults_in(self, room: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.room in (None, room)]

    def lines(self, name: str, containing: str = "") -> Iterator[bytes]:
        """A log's lines, one at a time. A log that was never written has none."""
        if (path := self.folder / name).is_file():
            wanted = containing.encode()
            with path.open("rb") as file:
                yield from (line for line in file if wanted in line and not line.isspace())

    def log(self, name: str, kind: type[Line], room: str | None = None) -> Iterator[Line]:
        """The entries of one of the lab's logs, or only those about one room."""
        decode = msgspec.json.Decoder(kind).decode
        for line in self.lines(name, "" if room is None else f'"{room}"'):
            try:
                entry: Any = decode(line)
            except msgspec.DecodeError as error:
                raise InputError(f"{self.folder / name} is damaged: {error}") from error
            if room is None or entry.room == room:
                yield entry
