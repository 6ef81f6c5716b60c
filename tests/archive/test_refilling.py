"""Giving a server the segments that it lacks, while it is full and afterwards."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import AsyncMock, patch

import pytest

from micmesh.archive import census
from micmesh.archive.mending import mend
from micmesh.archive.replica import Handle
from micmesh.archive.segment import Segment
from micmesh.archive.union import Union
from micmesh.events import Frame
from micmesh.lab.emulation.memory_archive import MemoryReplica, at_once
from tests.archive.erasures import delete, erasure
from tests.archive.test_union import REQUESTS, Rig

pytestmark = pytest.mark.virtual

EMPTY = 2  # the server that lacks everything, and has been found full


@pytest.fixture
def rig() -> Rig:
    rig = Rig()
    rig.store(REQUESTS)
    rig.reboot(EMPTY, "empty")
    rig.replace_the_gateway()
    with patch.object(rig.union.replicas[EMPTY], "put_orders", AsyncMock(return_value=0)):
        at_once(rig.union.look())
    return rig


def fullest_page(rig: Rig) -> int:
    ((page, segments),) = Counter(it.label.page for it in rig.archive.servers[0].segments("fir")).most_common(1)
    assert segments > 20
    return page


def held(rig: Rig, server: int, page: int) -> set[Segment]:
    return set(rig.archive.servers[server].segments("fir", page))


@contextmanager
def noting_reads() -> Iterator[list[Handle]]:
    async def get(replica: MemoryReplica, handle: Handle) -> bytes | None:
        reads.append(handle)
        return await real_get(replica, handle)

    reads, real_get = list[Handle](), MemoryReplica.get
    with patch.object(MemoryReplica, "get", get):
        yield reads


def test_a_try_on_a_full_server_reads_one_segment_of_a_page(rig: Rig) -> None:
    page, refuse = fullest_page(rig), AsyncMock(return_value=False)
    with noting_reads() as reads, patch.object(rig.union.replicas[EMPTY], "put", refuse):
        diagnosis = at_once(mend(rig.union, page, deep=False))
    assert (len(reads), refuse.await_count) == (2, 1)
    assert diagnosis.servers == {0, 1}
    assert diagnosis.flaws() == {EMPTY: len(held(rig, 0, page))}

    assert at_once(mend(rig.union, page, deep=False)).servers == {0, 1, EMPTY}
    assert held(rig, EMPTY, page) == held(rig, 0, page)


def test_counting_what_a_full_server_lacks_reads_no_sound(rig: Rig) -> None:
    with noting_reads() as reads, patch.object(rig.union.replicas[EMPTY], "put_orders", AsyncMock(return_value=0)):
        lacked = at_once(census.lacks(rig.union))
    assert lacked == {(EMPTY, it.label.name) for it in rig.archive.servers[0].segments("fir") if it.label.frames}
    assert not reads


def test_a_damaged_copy_that_is_met_while_refilling_is_repaired(rig: Rig) -> None:
    whole = held(rig, 0, page := fullest_page(rig))
    rig.archive.servers[0].rot("fir", max(it.label.name for it in whole))
    assert len(at_once(mend(rig.union, page, deep=False)).damaged) == 1
    assert [held(rig, server, page) for server in range(3)] == [whole] * 3


@pytest.mark.parametrize("overtaken", ["the first", "the last"])
def test_sound_that_is_deleted_on_its_way_to_a_server_does_not_stay_there(rig: Rig, overtaken: str) -> None:
    async def put_after_a_deletion(segment: Segment) -> bool | None:
        if segment.label.name == name and not deleter.orders.erasures:
            await delete(deleter, erasure(0, rig.now))
        return await put(segment)

    page = fullest_page(rig)
    with_sound = sorted(it.label.name for it in held(rig, 0, page) if it.label.frames)
    name = with_sound[0] if overtaken == "the first" else with_sound[-1]
    deleter: Union = rig.archive.open("fir")
    put = rig.union.replicas[EMPTY].put
    with patch.object(rig.union.replicas[EMPTY], "put", put_after_a_deletion):
        at_once(mend(rig.union, page, deep=False))
    assert deleter.orders.erasures
    assert not any(isinstance(it, Frame) for server in rig.archive.servers for it in server.events("fir"))
