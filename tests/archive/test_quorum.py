"""The quorum log and its scrubber, on servers in memory."""

import asyncio
import math
from collections.abc import Awaitable
from contextlib import suppress
from random import Random
from typing import TypeVar
from unittest.mock import AsyncMock, patch

import pytest

from micmesh.archive.entry import Entry
from micmesh.archive.history import read_history
from micmesh.archive.log import AppendRequest, Batch, LogHead, NoAnswer
from micmesh.archive.quorum import ArchiveUnreachableError, QuorumLog
from micmesh.archive.scrub import Scrubber
from micmesh.events import End, Frame, Gap
from micmesh.lab.emulation.faults import DiskFate
from micmesh.lab.emulation.memory_archive import MemoryArchive, at_once
from tests.gateway.scripted_room import meeting

T = TypeVar("T")


class Rig:
    def __init__(self, seed: int = 0) -> None:
        self.now_s = 1_700_000_020.0
        self.archive = MemoryArchive(Random(seed), lambda: self.now_s)

    def append(
        self, batches: list[Batch], confirmed: int | None = None, may_be_new: bool = False
    ) -> LogHead | NoAnswer:
        log = self.archive.open("fir")
        head = at_once(log.exchange(AppendRequest(confirmed=confirmed, may_be_new=may_be_new)))
        for batch in batches:
            if isinstance(head, LogHead):
                head = at_once(log.exchange(AppendRequest(batch, head.position)))
        return head

    def reboot(self, server: int, disk: DiskFate) -> None:
        self.archive.servers[server].lose_power(disk)
        self.archive.servers[server].answers_from_s = -math.inf

    def scrub_for(self, seconds: float) -> Scrubber:
        scrubber, until_s = Scrubber(self.archive.open("fir")), self.now_s + seconds
        while self.now_s < until_s:
            self.now_s += at_once(scrubber.step())
        return scrubber

    def held_by(self, server: int) -> list[int]:
        pages = self.archive.servers[server].rooms["fir"].pages
        return sorted(entry.position if entry else 0 for held in pages.values() for entry in held.values())


async def flap(rig: Rig, random: Random) -> None:
    for _ in range(6):
        server = random.choice(rig.archive.servers)
        server.answers_from_s = math.inf
        for _ in range(random.randrange(60)):
            await asyncio.sleep(0)
        server.answers_from_s = -math.inf


def race(seed: int) -> None:
    """Three writers and a scrubber, with each request delayed at random, while servers stop and lose their disks."""
    rig, random = Rig(seed), Random(seed)
    told: dict[int, Batch | None] = {}

    async def delayed(call: Awaitable[T]) -> T | None:
        for _ in range(random.randrange(6)):
            await asyncio.sleep(0)
        answer = await call
        return answer if random.random() < 0.95 else None

    def connect() -> QuorumLog:
        replicas = rig.archive.open("fir").replicas
        return QuorumLog(replicas, lambda *calls: asyncio.gather(*map(delayed, calls)), lambda: rig.now_s)

    async def write(name: int) -> None:
        log, request = connect(), AppendRequest()
        for number in range(8):
            head = await log.exchange(request)
            request = AppendRequest()
            if isinstance(head, LogHead):
                assert told.setdefault(head.position, head.batch) == head.batch
                request = AppendRequest(Batch(rig.now_s, (), {}, bytes([name, number])), head.position)

    async def scrub() -> None:
        with suppress(ArchiveUnreachableError):
            await Scrubber(connect()).step()

    async def story() -> None:
        intact = random.sample(range(3), 2)
        for _ in range(5):  # a boot takes longer than a request may, so reboots come between the rounds
            await asyncio.gather(*map(write, range(3)), scrub(), flap(rig, random))
            rig.now_s += random.choice((1, 30))
            server = random.randrange(3)
            rig.reboot(server, "kept" if server in intact else random.choice(("old", "empty")))

    rig.append([])
    asyncio.run(story())
    stored = dict(enumerate(rig.archive.read_back("fir"), 1))
    assert len(told) > 3 and all(stored.get(position) == batch for position, batch in told.items())


def test_racing_writers_never_disagree_and_nothing_confirmed_is_lost() -> None:
    for seed in range(30):
        race(seed)


def test_two_restarted_servers_go_on_without_a_dead_third_only_if_they_reach_what_was_confirmed() -> None:
    rig, batches = Rig(), meeting("fir")
    rig.append(batches[:20])
    rig.archive.stop(2)
    rig.reboot(0, "kept")
    assert rig.append(batches[20:]) == rig.append(batches[20:], confirmed=21) == NoAnswer()
    assert rig.append(batches[20:], confirmed=20) == LogHead(len(batches), batches[-1])


def test_a_server_that_holds_an_older_log_of_the_room_is_left_untouched() -> None:
    rig = Rig()
    rig.append(meeting("fir")[:20])
    rig.archive.stop(2)
    rig.reboot(0, "empty")
    rig.reboot(1, "empty")
    assert rig.append([]) == NoAnswer()
    assert isinstance(rig.append(meeting("fir", rig.now_s), may_be_new=True), LogHead)
    before = {page: dict(held) for page, held in rig.archive.servers[2].rooms["fir"].pages.items()}
    rig.reboot(2, "kept")
    rig.scrub_for(100)
    assert rig.archive.servers[2].rooms["fir"].pages == before


def test_the_background_scrub_refills_a_wiped_server_and_mends_rot() -> None:
    rig, batches = Rig(), meeting("fir")
    rig.append(batches)
    rig.reboot(1, "empty")
    rig.scrub_for(10)
    assert rig.held_by(1) == list(range(1, len(batches) + 1))
    for position in (1, 15, 16, 30, len(batches) - 1, len(batches)):
        rig.archive.servers[0].rot("fir", position)
    assert rig.scrub_for(100).rot_found_at_s > 0
    assert rig.held_by(0) == rig.held_by(1)


def test_a_batch_that_only_a_silent_server_has_is_not_called_damaged() -> None:
    rig, batches = Rig(), meeting("fir")
    rig.append(batches[:10])
    rig.archive.stop(0)
    rig.append(batches[10:20])
    rig.reboot(0, "kept")
    rig.reboot(1, "empty")
    rig.append(batches[20:])
    rig.archive.stop(2)
    with pytest.raises(ArchiveUnreachableError):
        rig.archive.batches("fir")
    assert rig.archive.read_back("fir") == batches


def test_the_writer_fills_a_hole_in_one_server_when_the_other_two_are_wiped() -> None:
    rig, batches = Rig(), meeting("fir")
    log = rig.archive.open("fir")
    for position, batch in enumerate(batches):
        rig.now_s += 2
        rig.archive.servers[0].answers_from_s = math.inf if 10 <= position < 20 else -math.inf
        at_once(log.exchange(AppendRequest(batch, position)))
    rig.reboot(1, "empty")
    rig.reboot(2, "empty")
    assert len(rig.archive.batches("fir")) < len(batches)
    at_once(Scrubber(rig.archive.open("fir"), log.spares).scrub(repair=True))
    assert rig.archive.batches("fir") == batches


@pytest.mark.parametrize("full", range(3))
def test_one_server_that_answers_but_takes_no_writes_does_not_stop_the_log(full: int) -> None:
    rig, batches = Rig(), meeting("fir")
    rig.append(batches[:5])
    log = rig.archive.open("fir")
    with patch.object(log.replicas[full], "append", AsyncMock(return_value=None)):
        for position, batch in enumerate(batches[5:], 5):
            rig.now_s += 0.25
            assert at_once(log.exchange(AppendRequest(batch, position))) == LogHead(position + 1, batch)


def test_a_tie_that_only_a_wiped_server_could_have_broken_is_refused() -> None:
    rig, batches = Rig(), meeting("fir")
    rig.append(batches[:5])
    winner, loser = rig.archive.open("fir"), rig.archive.open("fir")
    at_once(loser.settle())
    rig.archive.servers[1].answers_from_s = math.inf
    assert at_once(winner.exchange(AppendRequest(batches[5], 5))) == LogHead(6, batches[5])
    rig.archive.servers[1].answers_from_s = -math.inf
    at_once(loser.replicas[1].append(loser.views[1], Entry.after(loser.head, batches[6])))
    rig.reboot(2, "empty")
    assert rig.append([]) == NoAnswer()
    assert at_once(winner.exchange(AppendRequest())) == rig.append([]) == LogHead(6, batches[5])


def test_what_has_expired_is_a_gap_and_history_goes_on() -> None:
    rig, batches = Rig(), meeting("fir")
    rig.append(batches)
    log = rig.archive.open("fir")
    log.retention = 1.0, rig.now_s - batches[40].at
    at_once(Scrubber(log).scrub(repair=True))
    assert min(rig.held_by(0)) == 41

    async def read() -> list[Batch]:
        return [batch async for _, batch in read_history(log, "fir")]

    events = [event for batch in at_once(read()) for event in batch.events]
    gaps = [event for event in events if isinstance(event, Gap) and event.stream == "1"]
    seqs = [event.seq for event in events if isinstance(event, Frame) and event.stream == "1"]
    assert {gap.why for gap in gaps} == {"expired"}
    assert [seq for gap in gaps for seq in range(gap.first, gap.last + 1)] + seqs == list(range(200))
    assert Gap("fir", "2", 0, 99, "expired") in events and End("fir", "2", 99) in events
