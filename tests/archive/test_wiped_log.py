"""Real servers lose the whole log while a gateway that has been replaced is still alive."""

import asyncio

from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.log import AppendRequest, Batch, LogHead
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.replication.checkpoint import Checkpoint
from micmesh.protocol.messages import ReplicaSet
from micmesh.protocol.plan import Plan
from tests.archive.servers import TOKEN, Servers, settle

OLD, RIVAL = Checkpoint(term=1, writer=1), Checkpoint(term=2, writer=2)


def wipe(servers: Servers) -> None:
    for index in range(3):
        servers.kill(index, wipe=True)
    for index in range(3):
        servers.start(index)


async def write(archive: RoomArchive, writer: Checkpoint, count: int) -> LogHead:
    head = await settle(archive, AppendRequest())
    for _ in range(count):
        head = await settle(archive, AppendRequest(writer.batch(0), head.position))
    return head


def test_a_shorter_log_is_believed_even_while_a_rival_refills_it(servers: Servers) -> None:
    async def story() -> None:
        old, rival = (RoomArchive(servers.urls, "fir", TOKEN) for _ in range(2))
        request = AppendRequest(OLD.batch(1), (await write(old, OLD, 20)).position)
        wipe(servers)
        await write(rival, RIVAL, 1)
        while not isinstance(answer := await old.exchange(request), LogHead):
            await write(rival, RIVAL, 1)
        assert Checkpoint.at(answer) == RIVAL
        await asyncio.gather(old.close(), rival.close())

    asyncio.run(story())


def test_a_gateway_that_slept_until_the_new_log_reached_its_old_position_adds_nothing(servers: Servers) -> None:
    async def story() -> list[Batch]:
        old, rival = (RoomArchive(servers.urls, "fir", TOKEN) for _ in range(2))
        writer = ArchiveWriter("fir", await write(old, OLD, 5))
        writer.regroup(Plan(1, 0, 0))
        wipe(servers)
        await write(rival, RIVAL, 5)
        while not (writer.deposed or writer.idle):
            writer.answered(await old.exchange(writer.request(9, ReplicaSet(1, 1, (), (), (), 0), ())), 9)
        stored = [batch async for batch in rival.batches()]
        await asyncio.gather(old.close(), rival.close())
        return stored

    assert asyncio.run(story()) == [RIVAL.batch(0)] * 5
