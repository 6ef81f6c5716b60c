"""What a client is told of the frames that a gateway published, and did not live to call saved."""

import asyncio
import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any
from unittest.mock import Mock, patch

import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.writer import Writer
from micmesh.events import Frame, Gap, Saved, labels
from micmesh.gateway.api import feed
from micmesh.gateway.api.cursor import Cursor
from micmesh.gateway.api.known_streams import KnownStreams
from micmesh.gateway.api.query import Query
from micmesh.gateway.api.receipts import Receipts
from micmesh.gateway.api.recent import Recent
from micmesh.gateway.api.translator import Translator
from micmesh.gateway.core import Gateway, Outbox
from micmesh.gateway.replication.replica_set import ReplicaSetManager
from micmesh.gateway.replication.rescue import Rescue
from micmesh.gateway.versions import Unsaved
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.staff import no_orders
from tests.gateway.test_resuming import connected, live, of_kind, saves, seqs

pytestmark = pytest.mark.virtual

HAS_ALL_THE_FRAMES = {"from": "1:46", "saved": "1:40"}
OLD_KEEPERS, NEW_KEEPERS = (1, 2), (3, 4)


@pytest.fixture(autouse=True)
def no_waiting(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(feed, "_RETRY_S", 0)


@dataclass
class Core:
    all_offered_since: float = math.inf
    unsaved, owed_from, stranded, term = None, 0.0, None, 2
    keepers: tuple[int, ...] | None = None
    saving: set[int] = field(default_factory=set)

    def is_saving(self, stream: str, seq: int) -> bool:
        return stream == "1" and seq in self.saving

    def keepers_of(self, stream: str, seq: int, came_at_s: float, now_s: float) -> tuple[int, ...] | None:
        return self.keepers


def taken_over(stored: range, core: Core) -> ScriptedRoom:
    """Frames 40 to 45 were never called saved. The archive has those that are `stored`."""
    room = ScriptedRoom()
    room.begin("1")
    room.advance(40)
    room.store()
    room.archive_is_up = room.recovers = False
    room.advance(6)
    room.archive_is_up = True
    records = tuple((room.now, it) for seq in stored for it in with_saved(room, seq, OLD_KEEPERS))
    at_once(Writer(room.archive.open("aspen")).exchange(Request(1, records)))
    room.restart()
    room.recent.saving = core
    return room


def with_saved(room: ScriptedRoom, seq: int, on: tuple[int, int]) -> tuple[Frame, Saved]:
    frame = [it for it in room.history if isinstance(it, Frame)][seq]
    return frame, Saved("aspen", "1", seq, frame.digest, on)


async def saved_behind_a_hole(core: Core, query: dict[str, str], slots: int) -> list[Saved]:
    room = taken_over(range(43, 46), core)
    core.all_offered_since += room.now
    async with connected(room, query) as received:
        for _ in range(slots // 8):
            room.advance(7)
            await live(room, 1)
    assert not of_kind(received, Gap), "it would take back a client's place"
    assert not seqs(received, "1")
    return [it for it in received if isinstance(it, Saved) and it.stream == "1"]


@pytest.mark.parametrize(("offered_s", "slots"), [(1, 200), (math.inf, 1000)])
def test_a_saved_says_how_many_frames_it_passes_over_soon_after_every_node_has_offered_its_frames(
    offered_s: float, slots: int
) -> None:
    told = asyncio.run(saved_behind_a_hole(Core(offered_s), HAS_ALL_THE_FRAMES, slots))
    assert [(it.seq, it.skips) for it in told] == [(43, 3), (44, 0), (45, 0)]
    assert b"skips" not in labels(told[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X57, KN21: a node that is away may have the frames")
def test_a_saved_behind_a_hole_comes_within_30_s_though_a_node_never_returns() -> None:
    assert asyncio.run(saved_behind_a_hole(Core(), HAS_ALL_THE_FRAMES, 464))


def test_a_client_that_lacks_the_frames_of_a_hole_waits_the_whole_minute_for_them() -> None:
    """A gateway that comes back as a standby may have them in its journal."""
    assert not asyncio.run(saved_behind_a_hole(Core(1), {"from": "1:41", "saved": "1:40"}, 400))


@pytest.mark.slow
def test_a_gateway_knows_that_all_has_been_offered_only_while_it_hears_every_node() -> None:
    with StubbedRoom(nodes=8, talkers=1) as room:
        room.run(2)
        room.strike(do="partition", target=7, for_s=8)
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        room.run(7.5)
        assert room.gateway.leads and room.gateway.all_offered_since == math.inf
        room.run(20)
        assert room.now - 20 < room.gateway.all_offered_since < room.now - 12


@pytest.mark.parametrize("comes_first", [False, True])
def test_frames_that_are_saved_again_are_not_called_saved_on_the_keepers_that_the_archive_names(
    comes_first: bool,
) -> None:
    async def story() -> None:
        room = taken_over(range(40, 46), core := Core(saving={*range(40, 46)}))

        def save_again(seq: int) -> None:
            core.saving.remove(seq)
            room.recent.extend(with_saved(room, seq, NEW_KEEPERS), room.now)

        for seq in range(40, 46) if comes_first else ():
            save_again(seq)
        async with connected(room, HAS_ALL_THE_FRAMES) as received:
            for seq in sorted(core.saving, reverse=True):
                await live(room, 1)
                save_again(seq)
            room.archive_is_up = False  # those that waited for their turn need no search
        told = [it for it in received if isinstance(it, Saved) and it.stream == "1"]
        assert saves(received, "1") == [*range(40, 46)] and {it.on for it in told} == {NEW_KEEPERS}

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("is_retired", [False, True])
def test_a_saved_that_has_waited_for_its_turn_names_no_keeper_that_was_wiped_meanwhile(is_retired: bool) -> None:
    def save_all_but_one(rescue: Rescue, frame: Unsaved, now_s: float) -> None:
        if frame.record.key != (stream, late):
            save_once(rescue, frame, now_s)

    def collect(core: Gateway, now_s: float) -> Outbox:
        recent.extend((outbox := really_collect(core, now_s)).events, now_s)
        for event in outbox.events:
            cursor.show(event, now_s, in_turn=True)
        return outbox

    save_once, really_collect, recent = Rescue._save_once, Gateway.collect, Recent("stubbed", no_orders())
    with StubbedRoom(nodes=10, talkers=1, loss=0) as room:
        room.run(2)
        room.strike(do="kill", target="archive", count=3, for_s=2)
        room.run(1.5)
        stream, late = room.frames[-10][0].stream, room.frames[-10][0].seq
        known, query = KnownStreams(recent), Query(frames={stream: late + 2}, saves={stream: late})
        position = asyncio.run((translator := Translator(query, known, Mock())).from_memory(room.now))
        cursor = Cursor(position, translator.pace, known, [])
        room.strike(do="kill", target="gateway", for_s=1)
        with patch.object(Gateway, "collect", collect):
            with patch.object(Rescue, "_save_once", save_all_but_one):
                room.run(4)
                behind = {(it.stream, it.seq): it for it, _ in room.notices if isinstance(it, Saved)}[stream, late + 1]
                with patch.object(ReplicaSetManager, "_load", lambda _, node: node == behind.on[0]):
                    room.run(5 * is_retired)
                room.strike(do="kill", target=behind.on[0], disk="empty")
                room.run(2)
            room.run(3)
        recent.saving, receipts = room.gateway, Receipts(recent, lambda: room.now)
        sent = [*receipts.leaving(cursor.take())]
    told = {(it.stream, it.seq): it for it in sent if isinstance(it, Saved)}[stream, late + 1]
    assert behind.on[0] not in told.on


@pytest.mark.slow
def test_saving_the_frames_behind_a_hole_again_does_not_put_off_the_fetching_of_its_sound() -> None:
    def never_offered(rescue: Rescue, *arguments: Any) -> Iterator[tuple[str, int]]:
        return (key for key in unsaved(rescue, *arguments) if key != (gone.stream, gone.seq))

    unsaved = Rescue._unsaved
    with StubbedRoom(nodes=10, talkers=1, loss=0) as room:
        room.run(2)
        room.strike(do="kill", target="archive", count=3, for_s=2)
        room.run(1.5)
        gone = room.frames[-10][0]
        room.strike(do="kill", target="gateway", for_s=1)
        with patch.object(Rescue, "_unsaved", never_offered):
            for _ in range(3):
                room.run(4)
                saves = {(it.stream, it.seq): it for it, _ in room.notices if isinstance(it, Saved)}
                room.strike(do="kill", target=saves[gone.stream, gone.seq + 1].on[0], disk="empty", for_s=1)
        assert sum(abs(it.captured_at - gone.captured_at) < 0.03 for it, _ in room.frames) == 2
