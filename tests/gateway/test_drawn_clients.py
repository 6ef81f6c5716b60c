"""Clients of every kind come and go in a drawn room. Each ends with every talker whole from where it began."""

import asyncio
from collections import defaultdict
from itertools import count, pairwise
from random import Random

import pytest
from numpy import base_repr

from micmesh.client.progress import Progress
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import EarlierGroups, Event, Frame, Groups, SameTalker, Saved, plan_id_of
from micmesh.gateway.terms import next_term
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.test_positions import ALL, AUDIT, BARE, WITHOUT_TERM
from tests.gateway.test_resuming import connected, live, no_waiting, of_kind

__all__ = ["no_waiting"]
pytestmark = [pytest.mark.slow, pytest.mark.virtual]


class DrawnRoom(ScriptedRoom):
    """Its terms and epochs are as a real gateway's."""

    def __init__(self, random: Random) -> None:
        self._random, self._talkers, self._last_term = random, count(1), 0
        super().__init__()
        self.begin(self._id_for(next(self._talkers)))

    def restart(self, after_s: float = 0.001) -> None:
        earlier, self._next_seq = self._next_seq, {}
        self._term = self._epoch = next_term(self._epoch, 0, self.now + after_s) - 1
        super().restart(after_s)
        self.recent.predecessors_term, self._last_term = self._last_term, self._term
        for stream, seq in earlier.items():
            self._next_seq[successor := self._id_for(plan_id_of(stream))] = 0
            self._note(SameTalker(self.name, successor, stream, takeover=True, from_seq=seq))
        if earlier:
            self.regroup()

    def go_on(self) -> None:
        random = self._random
        match random.choice(["begin", "end", "restart", "restart", "archive", "keepers", "regroup"]):
            case "begin" if len(self._next_seq) < 3:
                self.begin(self._id_for(next(self._talkers)))
            case "end" if len(self._next_seq) > 1:
                self.end(random.choice([*self._next_seq]))
            case "restart":
                self.restart()
            case "archive":
                self.archive_is_up = not self.archive_is_up
            case "keepers":
                self.recovers = not self.recovers
            case "regroup":
                self.regroup()
        self.advance(random.choice([1, 3, 9, 40, 40, 200]))

    def _id_for(self, talker: int) -> str:
        return f"{talker}-{base_repr(self._term, 36).lower()}"


class DrawnClient:
    def __init__(self, knows: tuple[str, ...], from_start: bool) -> None:
        self.got: list[Event] = []
        self.knows, self.from_start = knows, from_start
        self._progress = Progress(from_start)

    async def visit(self, room: ScriptedRoom, slots: int) -> None:
        query = {name: value for name, value in self._progress.query().items() if name in self.knows or not self.knows}
        async with connected(room, query) as received:
            await live(room, slots)
        self.got += filter(self._progress.record, received)


async def play(seed: int) -> tuple[ScriptedRoom, list[DrawnClient]]:
    random = Random(seed)
    room = DrawnRoom(random)
    room.archive_is_up = room.recovers = random.random() < 0.5
    clients = [DrawnClient(knows, whole) for knows in (ALL, BARE, AUDIT, WITHOUT_TERM) for whole in (True, False)]
    for _ in range(5):
        for _ in range(random.randrange(1, 4)):
            room.go_on()
        for client in random.sample(clients, 3):
            await client.visit(room, random.choice([2, 8, 40]))
    room.archive_is_up = room.recovers = True
    room.advance(8)
    for client in clients:
        await client.visit(room, 40)
    return room, clients


def holes_in(events: list[Event]) -> list[tuple[Frame, Frame]]:
    by_talker = defaultdict[int, list[Frame]](list)
    for frame in sorted(of_kind(events, Frame), key=lambda frame: frame.captured_at):
        by_talker[plan_id_of(frame.stream)].append(frame)
    pairs = (pair for frames in by_talker.values() for pair in pairwise(frames))
    return [(earlier, later) for earlier, later in pairs if later.captured_at - earlier.captured_at > 1.5 * SLOT_S]


@pytest.mark.parametrize("seed", range(12))
def test_no_client_has_a_hole_or_a_repeat_and_one_that_asked_for_all_has_all(seed: int) -> None:
    room, clients = asyncio.run(play(seed))
    for client in clients:
        frames = of_kind(client.got, Frame)
        assert frames and len(frames) == len({*frames}) and not holes_in(frames), client.knows
        until = max(frame.captured_at for frame in frames) - 1
        old_frames = {(frame.stream, frame.seq) for frame in frames if frame.captured_at < until}
        assert old_frames <= {(saved.stream, saved.seq) for saved in of_kind(client.got, Saved)}
        epochs = [plan.epoch for plan in of_kind(client.got, Groups)]
        assert epochs == sorted(epochs)
        if client.from_start:
            assert {frame for frame in of_kind(room.history, Frame) if frame.captured_at < until} <= {*frames}
            told = {*epochs, *(plan.epoch for plan in of_kind(client.got, EarlierGroups))}
            assert told == {plan.epoch for plan in of_kind(room.history, Groups)}
