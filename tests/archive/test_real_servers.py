"""Three real JetStream servers, killed, frozen and wiped."""

import asyncio
import select
import signal
import socket
from pathlib import Path

import nats
import pytest

from micmesh.archive.jetstream import ArchiveUnreachableError, RoomArchive
from micmesh.archive.log import AppendRequest, Batch, LogHead, Tail
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.common import InputError
from micmesh.events import End
from tests.archive.servers import TOKEN, Servers, settle


def batch(number: int, writer: str = "first") -> Batch:
    return Batch(number, (End("fir", writer, number),), {}, b"")


async def append(archive: RoomArchive, numbers: range) -> None:
    for number in numbers:
        request = AppendRequest(batch(number), after=number)
        while (head := await settle(archive, request)).position == number:
            await asyncio.sleep(0.2)
        assert (head.position, head.batch) == (number + 1, request.batch)


async def stored(servers: Servers) -> list[Batch]:
    reader = RoomArchive(servers.urls, "fir", TOKEN)
    while True:
        try:
            batches = [batch async for batch in reader.batches()]
        except ArchiveUnreachableError:
            await asyncio.sleep(0.2)
        else:
            await reader.close()
            return batches


async def wipe_a_follower_midway(servers: Servers, archive: RoomArchive) -> int:
    """Appends 40 batches, the last 20 without it, and then starts it empty. Returns the leader."""
    await append(archive, range(20))
    leader = await servers.first_leader()
    follower = (leader + 1) % 3
    servers.kill(follower, wipe=True)
    await append(archive, range(20, 40))
    servers.start(follower)
    return leader


def test_wiping_one_server_and_then_killing_the_leader_loses_nothing(servers: Servers) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        leader = await wipe_a_follower_midway(servers, archive)
        servers.kill(leader)  # at once, so that only one full copy is left
        # JetStream will not elect with the vote of an empty server, so it may wait for the leader to come back.
        appending = asyncio.create_task(append(archive, range(40, 50)))
        await asyncio.wait([appending], timeout=10)  # longer than any election
        servers.start(leader)
        await appending
        await archive.close()
        assert await stored(servers) == [batch(number) for number in range(50)]

    asyncio.run(story())


def test_a_wiped_server_that_has_caught_up_stands_in_for_a_leader_that_never_returns(servers: Servers) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        await wipe_a_follower_midway(servers, archive)
        await asyncio.sleep(5)  # until then, the leader may still speak of the follower as it was
        while not await servers.are_level():
            await asyncio.sleep(0.2)
        servers.kill(await servers.leader(), wipe=True)
        await append(archive, range(40, 50))
        await archive.close()
        assert await stored(servers) == [batch(number) for number in range(50)]

    asyncio.run(story())


def test_an_empty_server_does_not_vote_in_one_that_is_behind(servers: Servers) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        await append(archive, range(20))
        leader = await servers.first_leader()
        emptied, behind = (leader + 1) % 3, (leader + 2) % 3
        servers.kill(behind)
        await append(archive, range(20, 40))
        servers.kill(leader)
        servers.kill(emptied, wipe=True)
        servers.start(emptied)
        servers.start(behind)  # the two are a majority, and neither has batches 20 to 39
        appending = asyncio.create_task(append(archive, range(40, 50)))
        await asyncio.wait([appending], timeout=15)  # longer than any election
        assert not appending.done()
        servers.start(leader)
        await appending
        await archive.close()
        assert await stored(servers) == [batch(number) for number in range(50)]

    asyncio.run(story())


def test_of_two_writers_only_one_is_taken_even_across_a_frozen_leader(servers: Servers) -> None:
    async def story() -> None:
        archives = {name: RoomArchive(servers.urls, "fir", TOKEN) for name in ("first", "second")}
        await append(archives["first"], range(1))
        leader = servers.processes[await servers.first_leader()]
        for number in range(1, 12):
            if number in (4, 8):
                leader.send_signal(signal.SIGSTOP if number == 4 else signal.SIGCONT)
            race = [settle(archive, AppendRequest(batch(number, name), number)) for name, archive in archives.items()]
            taken = [head.batch for head in await asyncio.gather(*race) if head.position == number + 1]
            assert taken and all(each == taken[0] for each in taken)
        for archive in archives.values():
            await archive.close()
        assert [each.at for each in await stored(servers)] == list(range(12))

    asyncio.run(story())


def test_the_tail_of_a_log_says_what_it_follows(servers: Servers) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        await append(archive, range(5))
        head = await settle(archive, AppendRequest())
        assert await archive.tail(head, 2) == Tail([batch(3), batch(4)], before=batch(2))
        assert await archive.tail(head, 5) == Tail([batch(number) for number in range(5)])
        await archive.close()

    asyncio.run(story())


def test_a_tail_is_cut_short_by_a_damaged_batch(servers: Servers) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        await append(archive, range(5))
        async with await nats.connect(servers.urls[0], token=TOKEN) as vandal:
            await vandal.jetstream(timeout=30).publish("micmesh-fir", b"rot")
        await append(archive, range(6, 9))
        assert await archive.tail(await settle(archive, AppendRequest()), 48) == Tail(
            [batch(7), batch(8)], before=batch(6)
        )
        await archive.close()

    asyncio.run(story())


def test_a_tail_that_does_not_come_in_time_is_done_without() -> None:
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        archive = RoomArchive([f"nats://127.0.0.1:{frozen.getsockname()[1]}"], "fir")
        assert asyncio.run(archive.tail(LogHead(9, batch(8)), 48)) == Tail([], before=batch(8))


def test_a_frozen_server_is_passed_over_within_one_request() -> None:
    with socket.create_server(("127.0.0.1", 0)) as frozen, socket.create_server(("127.0.0.1", 0)) as second:
        urls = [f"nats://127.0.0.1:{server.getsockname()[1]}" for server in (frozen, second)]
        asyncio.run(RoomArchive(urls, "fir").exchange(AppendRequest()))
        assert select.select([second], [], [], 0)[0], "it was never dialled"


def test_a_server_off_loopback_needs_a_token(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="needs a token"):
        server_command(0, [ServerAddress("10.0.0.1", 4222, 6222)], tmp_path)
