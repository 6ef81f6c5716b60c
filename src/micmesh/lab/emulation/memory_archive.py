"""The archive on virtual time: three servers' worth of stalls and lost answers, with the logs in memory."""

import math
from collections import defaultdict
from random import Random

from micmesh.archive.jetstream import REPLICAS
from micmesh.archive.log import AppendRequest, Batch, LogHead, NoAnswer

_ELECTION_S = (4.0, 9.0)  # as measured on real servers
_TIMEOUT_S = 1.5
_MEAN_ANSWER_S = 0.005


class MemoryArchive:
    def __init__(self, random: Random) -> None:
        self.logs: defaultdict[str, list[Batch]] = defaultdict(list)
        self._random = random
        self._up = set(range(REPLICAS))
        self._holders = set(self._up)
        self._leader = random.randrange(REPLICAS)
        self._stalled_until_s = -math.inf
        self._dying_gasp = False

    def stop(self, server: int, now_s: float) -> None:
        """Kills or pauses a server."""
        self._up.discard(server)
        if server == self._leader:
            self._dying_gasp = True
            self._elect(now_s)

    def start(self, server: int, now_s: float, *, wiped: bool = False) -> None:
        had_majority = self._has_majority()
        self._up.add(server)
        if wiped:
            self._holders.discard(server)
        if not self._holders:
            for log in self.logs.values():
                log.clear()
        if self._has_majority() and not had_majority:
            self._elect(now_s)

    def exchange(self, room: str, request: AppendRequest, now_s: float) -> tuple[float, LogHead | NoAnswer]:
        """The answer, and how many seconds it takes to come."""
        answers = self._has_majority() and now_s >= self._stalled_until_s
        taken_unanswered, self._dying_gasp = self._dying_gasp and self._random.random() < 0.5, False
        log = self.logs[room]
        if request.batch is not None and request.after == len(log) and (answers or taken_unanswered):
            log.append(request.batch)
        if not answers:
            return _TIMEOUT_S, NoAnswer()
        self._holders |= self._up
        head = LogHead(len(log), log[-1] if log else None, fully_replicated=len(self._up) == REPLICAS)
        return self._random.expovariate(1 / _MEAN_ANSWER_S), head

    def _has_majority(self) -> bool:
        return 2 * len(self._up) > REPLICAS

    def _elect(self, now_s: float) -> None:
        self._stalled_until_s = now_s + self._random.uniform(*_ELECTION_S)
        self._leader = self._random.choice(sorted(self._up) or [0])
