"""A gateway's machine in an explored room. It can hold several at once, each with a client of its own."""

import math
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from random import Random

from micmesh.archive.log import LogHead, NoAnswer
from micmesh.archive.quorum import ArchiveUnreachableError, StaleLogError
from micmesh.gateway.core import Gateway
from micmesh.lab.emulation.equipment import Boot
from micmesh.lab.emulation.memory_archive import MemoryArchive, MemoryClient
from micmesh.lab.fuzz.promises import Reader
from micmesh.lab.simulator.world import World
from micmesh.protocol.station import Append, Effect, Input, Note, Remove, Synced, Tune

ROOM = "explored"
APPENDING = Note("append", {})  # marks the moment at which a batch is on its way to the archive
_BUFFERED = 600  # datagrams, for a gateway that is frozen


@dataclass(eq=False)
class _Hosted:
    core: Gateway
    reader: Reader
    connection: MemoryClient
    frozen: bool = False
    has_resumed: bool = False
    inputs: list[Input] = field(default_factory=list)
    answer: LogHead | NoAnswer | None = None
    tune: Tune = field(default=Tune(frozenset(), frozenset()))


class Gateways:
    def __init__(
        self, boot: Boot, world: World, archive: MemoryArchive, new_reader: Callable[[], Reader], standby: bool
    ) -> None:
        self.wake_at_s = -math.inf
        self.sound_ends_s = math.inf
        self._boot = boot
        self._world = world
        self._archive = archive
        self._new_reader = new_reader
        self._hosted: list[_Hosted] = []
        self.start_another(boot.files, standby)
        self._first = self._hosted[0]  # rivals run on other machines, whose disks keep nothing

    @property
    def finished(self) -> bool:
        return bool(self._hosted) and all(hosted.core.finished for hosted in self._hosted)

    @property
    def refuses_a_stale_log(self) -> bool:
        return any(isinstance(hosted.connection.log.refusal, StaleLogError) for hosted in self._hosted)

    @property
    def has_rival(self) -> bool:
        return len(self._hosted) > 1 and not self.leading

    @property
    def leading(self) -> bool:
        return all(hosted.core.caught_up for hosted in self._hosted)

    def start_another(self, files: Mapping[str, bytes] = {}, standby: bool = False) -> None:
        core = Gateway(ROOM, self._boot.key, Random(self._boot.random.getrandbits(64)), files, standby)
        core.close(self.sound_ends_s)
        self._hosted.append(_Hosted(core, self._new_reader(), self._archive.connect(ROOM)))
        self._world.wake(self._boot.me)

    def freeze(self, frozen: bool) -> None:
        for hosted in self._hosted:
            hosted.frozen = frozen
        self._world.wake(self._boot.me)

    def close(self, at_s: float) -> None:
        self.sound_ends_s = at_s
        for hosted in self._hosted:
            hosted.core.close(at_s)

    def step(self, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        effects: list[Effect] = []
        for hosted in self._hosted:
            if len(hosted.inputs) < _BUFFERED:
                hosted.inputs += [each for each in inputs if not isinstance(each, Synced)]
            hosted.inputs += [each for each in inputs if isinstance(each, Synced) and hosted is self._first]
            if not hosted.frozen:
                effects += self._step_one(hosted, now_s)
        self._hosted = [hosted for hosted in self._hosted if not hosted.core.deposed]
        if not self._hosted:
            self._world.restart(self._boot.me)
        self.wake_at_s = min((each.core.wake_at_s for each in self._hosted if not each.frozen), default=math.inf)
        return effects

    def _step_one(self, hosted: _Hosted, now_s: float) -> list[Effect]:
        if hosted.answer is not None:
            hosted.core.answered(hosted.answer)
        effects = hosted.core.step(now_s, hosted.inputs)
        hosted.inputs, hosted.answer = [], None
        if hosted is not self._first:
            hosted.inputs = [Synced(effect.token, True) for effect in effects if isinstance(effect, Append)]
            effects = [effect for effect in effects if not isinstance(effect, Append | Remove)]
        for index, effect in enumerate(effects):
            if isinstance(effect, Tune):
                hosted.tune = effect
                urgent = frozenset[int]().union(*(each.tune.urgent for each in self._hosted))
                lazy = frozenset[int]().union(*(each.tune.lazy for each in self._hosted))
                effects[index] = Tune(lazy - urgent, urgent)
        outbox = hosted.core.collect(now_s)
        if hosted.core.is_saving and not hosted.has_resumed:
            with suppress(ArchiveUnreachableError):
                hosted.reader.resume(partial(self._archive.batches, ROOM))
                hosted.has_resumed = True
        for event in outbox.events:
            hosted.reader.read(event, now_s)
        if outbox.request is not None:
            delay_s, answer = hosted.connection.exchange(outbox.request)
            self._world.at(self._world.now_s + delay_s, partial(self._hear, hosted, answer))
            effects += [APPENDING] * (outbox.request.batch is not None)
        return effects

    def _hear(self, hosted: _Hosted, answer: LogHead | NoAnswer) -> None:
        hosted.answer = answer
        self._world.wake(self._boot.me)
