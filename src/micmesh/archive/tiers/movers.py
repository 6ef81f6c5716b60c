"""A client's way to the movers of a room's servers. A mover that fails never makes its server count as silent."""

import math
import uuid
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Protocol, TypeVar

import msgspec

from micmesh.archive.replica import Handle, Replica
from micmesh.archive.tiers.requests import Bodies, Labels, Reply, Request, Status, Sweep
from micmesh.common import MALFORMED

T = TypeVar("T")

SILENT = "the mover does not answer"
_SLOW_S, _SHUNNED_S = 4.0, 20.0  # one that took so long to fail is not asked for so long
_SILENCES_A_SWEEP = 3  # the sweeper then overwrites each message itself, which writes some 70 times as much


class Gather(Protocol):
    async def __call__(self, calls: Mapping[int, Awaitable[T]], enough: int) -> Mapping[int, T]:
        """Makes the calls together. Once `enough` have given something true, the others may end in the background."""


class Movers:
    def __init__(self, replicas: Sequence[Replica], gather: Gather, steady_s: Callable[[], float]) -> None:
        self.problems: dict[int, str] = {}  # by server, why its last request failed
        self._replicas, self._gather, self._steady_s = replicas, gather, steady_s
        self._shunned_until_s: dict[int, float] = {}
        self._read_ahead: dict[tuple[int, str, int], bytes] = {}

    def explain(self, servers: Iterable[int]) -> str:
        """Why those failed, with each reason once."""
        reasons = {self.problems[it]: self._replicas[it].name for it in servers if it in self.problems}
        return "; ".join(f"at {name}, {reason}" for reason, name in reasons.items())

    async def ask(self, servers: Iterable[int], request: Request) -> dict[int, Reply]:
        """By server, the replies of those that have done it."""
        replies = dict[int, Reply]()
        async for _ in self.asking(servers, request, replies):
            pass
        return replies

    async def asking(self, servers: Iterable[int], request: Request, replies: dict[int, Reply]) -> AsyncIterator[None]:
        """As `ask`, but it yields whenever a mover is still busy, so that the caller can do other work."""
        began_s, packed = self._steady_s(), msgspec.msgpack.encode((uuid.uuid4().hex, request))
        busy = [it for it in servers if began_s >= self._shunned_until_s.get(it, -math.inf)]
        self._read_ahead = self._read_ahead if isinstance(request, Labels | Bodies) else {}
        silences = Counter[int]()
        while busy:
            answers = await self._gather({it: self._replicas[it].ask_mover(packed) for it in busy}, len(busy))
            for server, answer in answers.items():
                silences[server] += answer is None
                if (reply := _decoded(answer)).is_busy:
                    continue
                if answer is None and isinstance(request, Sweep) and silences[server] < _SILENCES_A_SWEEP:
                    continue
                busy.remove(server)
                self.problems.pop(server, None)
                if reply.problem:
                    self.problems[server] = reply.problem
                if not reply.problem or (answer and isinstance(request, Status)):
                    replies[server] = reply
                elif self._steady_s() > began_s + _SLOW_S:
                    self._shunned_until_s[server] = self._steady_s() + _SHUNNED_S
            if busy:
                yield

    async def get(self, server: int, handle: Handle) -> bytes | None:
        """As `Replica.get`."""
        if (key := (server, handle.object, handle.sequence)) not in self._read_ahead:
            if not (replies := await self.ask([server], Bodies(handle.object, handle.sequence))):
                return None
            self._read_ahead = {(server, handle.object, at): it for at, it in replies[server].bodies.items()}
        return self._read_ahead.pop(key, b"")


def _decoded(answer: bytes | None) -> Reply:
    try:
        return msgspec.msgpack.decode(answer or b"", type=Reply)
    except MALFORMED:
        return Reply(problem=SILENT)
