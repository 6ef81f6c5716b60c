"""Three real JetStream servers, killed, frozen and wiped."""

import asyncio
import math
import select
import shutil
import signal
import socket
from pathlib import Path

import pytest

from micmesh.archive.entry import position_of
from micmesh.archive.jetstream import ArchiveUnreachableError, RoomArchive
from micmesh.archive.log import AppendRequest, Batch, LogHead, NoAnswer, Tail, pack
from micmesh.archive.quorum import StaleLogError
from micmesh.archive.scrub import Scrubber
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.stores import Servers as Archivist
from micmesh.commands.cli import main
from micmesh.common import InputError
from micmesh.events import End, Event, Frame, Gap, Saved
from micmesh.tombstones import Tombstone
from tests.archive.servers import TOKEN, Servers, settle
from tests.gateway.scripted_room import meeting


def batch(number: int, writer: str = "first") -> Batch:
    return Batch(number, (End("fir", writer, number),), {}, b"")


async def append(archive: RoomArchive, numbers: range) -> None:
    for number in numbers:
        request = AppendRequest(batch(number), after=number, confirmed=number)  # as a gateway does
        while (head := await settle(archive, request)).position == number:
            await asyncio.sleep(0.2)
        assert (head.position, head.batch) == (number + 1, request.batch)


async def fill(servers: Servers, batches: list[Batch]) -> None:
    archive = RoomArchive(servers.urls, "fir", TOKEN)
    for position, each in enumerate(batches):
        await settle(archive, AppendRequest(each, position))
    await archive.close()
    await catch_up(servers)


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


async def wipe_one_midway(servers: Servers, archive: RoomArchive, wiped: int) -> None:
    """Appends 40 batches, the last 20 without it, and then starts it empty."""
    await append(archive, range(20))
    servers.kill(wiped, wipe=True)
    await append(archive, range(20, 40))
    await servers.restart(wiped)


async def catch_up(servers: Servers) -> None:
    """What a gateway does in the background."""
    archive = RoomArchive(servers.urls, "fir", TOKEN)
    scrubber, log = Scrubber(archive.log), archive.log
    while [view.state.verified for view in log.views.values()] != [position_of(log.head)] * 3:
        await archive.connect()
        await scrubber.step()
    await archive.close()


@pytest.mark.parametrize(("wiped", "killed"), [(0, 1), (2, 0)])
def test_wiping_one_server_and_then_killing_another_loses_nothing(servers: Servers, wiped: int, killed: int) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        await wipe_one_midway(servers, archive, wiped)
        servers.kill(killed)  # at once, so that only one full copy is left
        appending = asyncio.create_task(append(archive, range(40, 50)))
        await asyncio.wait([appending], timeout=2)
        servers.start(killed)
        await appending
        await archive.close()
        assert await stored(servers) == [batch(number) for number in range(50)]

    asyncio.run(story())


def test_a_wiped_server_that_has_caught_up_stands_in_for_one_that_never_returns(servers: Servers) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        await wipe_one_midway(servers, archive, 1)
        await catch_up(servers)
        servers.kill(0, wipe=True)
        await append(archive, range(40, 50))
        await archive.close()
        assert await stored(servers) == [batch(number) for number in range(50)]
        servers.kill(2, wipe=True)
        alone = RoomArchive(servers.urls[1:2], "fir", TOKEN)
        assert [each async for each in alone.batches()] == [batch(number) for number in range(50)]
        await alone.close()

    asyncio.run(story())


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_server_that_lost_its_last_writes_does_not_vote_with_one_that_is_behind(servers: Servers, disk: str) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        await servers.listening()
        await append(archive, range(20))
        shutil.copytree(servers.folder / "1", servers.folder / "old")
        servers.kill(0)
        await append(archive, range(20, 40))
        await archive.close()
        servers.kill(2)
        servers.kill(1, wipe=True)
        if disk == "old":
            (servers.folder / "old").rename(servers.folder / "1")
        await servers.restart(0, 1)  # the two are a majority, and neither has batches 20 to 39
        successor = RoomArchive(servers.urls, "fir", TOKEN)
        for request in AppendRequest(), AppendRequest(confirmed=40), AppendRequest(batch(20, "second"), 20):
            assert await successor.exchange(request) == NoAnswer()
            assert isinstance(successor.log.refusal, StaleLogError)
        servers.start(2)
        await append(successor, range(40, 50))
        await successor.close()
        assert await stored(servers) == [batch(number) for number in range(50)]

    asyncio.run(story())


@pytest.mark.parametrize("frozen", [0, 2])
def test_of_two_writers_only_one_is_taken_even_across_a_frozen_server(servers: Servers, frozen: int) -> None:
    async def story() -> None:
        archives = {name: RoomArchive(servers.urls, "fir", TOKEN) for name in ("first", "second")}
        await servers.listening()
        await append(archives["first"], range(1))
        for number in range(1, 12):
            if number in (4, 8):
                servers.processes[frozen].send_signal(signal.SIGSTOP if number == 4 else signal.SIGCONT)
            race = [settle(archive, AppendRequest(batch(number, name), number)) for name, archive in archives.items()]
            taken = [head.batch for head in await asyncio.gather(*race) if head.position == number + 1]
            assert taken and all(each == taken[0] for each in taken)
        for archive in archives.values():
            await archive.close()
        assert [each.at for each in await stored(servers)] == list(range(12))

    asyncio.run(story())


def flip_a_bit(servers: Servers, index: int, damaged: Batch) -> None:
    """While the server is stopped, as rot that it finds on reading its disk."""
    servers.processes[index].terminate()
    servers.processes.pop(index).wait()
    (path,) = (path for path in servers.files_with(pack(damaged)) if servers.folder / str(index) in path.parents)
    data = bytearray(path.read_bytes())
    data[data.find(pack(damaged)) + 5] ^= 1
    path.write_bytes(data)


def test_a_flipped_bit_on_one_server_hides_nothing_and_is_found_and_repaired(
    servers: Servers, monkeypatch: pytest.MonkeyPatch
) -> None:
    batches, urls = meeting("fir"), ",".join(servers.urls)

    async def story() -> None:
        await servers.listening()
        await fill(servers, batches)
        flip_a_bit(servers, 0, batches[10])
        await servers.restart(0)
        assert await stored(servers) == batches

    asyncio.run(story())
    monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", TOKEN)
    assert [main(["archive", action, urls, "fir"]) for action in ("verify", "scrub", "verify")] == [1, 0, 0]
    assert main(["archive", "verify", servers.urls[0], "fir"]) == 0


def test_a_batch_that_is_damaged_on_every_server_is_a_gap_and_history_goes_on(
    servers: Servers, monkeypatch: pytest.MonkeyPatch
) -> None:
    batches = meeting("fir")
    seqs = [event.seq for event in batches[10].events if isinstance(event, Frame)]

    async def story() -> list[Batch]:
        await servers.listening()
        await fill(servers, batches)
        for index in range(3):
            flip_a_bit(servers, index, batches[10])
        await servers.restart(0, 1, 2)
        return await stored(servers)

    read = asyncio.run(story())
    assert read[10].events == (Gap("fir", "1", seqs[0], seqs[-1], "damaged"), *batches[11].events)
    assert read[:10] + read[11:] == batches[:10] + batches[12:]
    monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", TOKEN)
    assert main(["archive", "verify", ",".join(servers.urls), "fir"]) == 1


def test_an_undecodable_last_message_stops_neither_saving_nor_reading(servers: Servers) -> None:
    async def story() -> None:
        archive = RoomArchive(servers.urls, "fir", TOKEN)
        await servers.listening()
        await append(archive, range(5))
        await archive.close()
        for url in servers.urls:
            async with await servers.connect(url, "fir") as vandal:
                await vandal.jetstream(timeout=30).publish("micmesh-fir.log.0", b"rot")
        successor = RoomArchive(servers.urls, "fir", TOKEN)
        assert await settle(successor, AppendRequest()) == LogHead(5, batch(4))
        await append(successor, range(5, 9))
        await successor.close()
        assert await stored(servers) == [batch(number) for number in range(9)]

    asyncio.run(story())


def test_deleted_audio_leaves_every_disk_even_one_that_was_off(servers: Servers) -> None:
    batches = meeting("fir")
    holds_talker = [any(isinstance(it, Frame) and it.stream == "2" for it in each.events) for each in batches]

    async def story() -> list[Event]:
        await servers.listening()
        await fill(servers, batches)
        servers.kill(0)
        await Archivist(servers.urls, TOKEN).delete("fir", [Tombstone(0, math.inf, stream=2)])
        await servers.restart(0)
        await catch_up(servers)
        alone = RoomArchive(servers.urls[:1], "fir", TOKEN)
        events = [event async for each in alone.batches() for event in each.events]
        await alone.close()
        return events

    events = asyncio.run(story())
    assert [not servers.files_with(pack(each)) for each in batches] == holds_talker
    assert [it.first for it in events if isinstance(it, Gap) and (it.stream, it.why) == ("2", "deleted")] == [
        *range(100)
    ]
    kept = [it for each in batches for it in each.events if not (isinstance(it, Frame | Saved) and it.stream == "2")]
    assert [it for it in events if not isinstance(it, Gap)] == kept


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
        await servers.listening()
        await append(archive, range(9))
        for url in servers.urls:
            async with await servers.connect(url, "fir") as vandal:
                await vandal.jetstream(timeout=30).delete_msg("micmesh-fir-log", 6)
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
        server_command(ServerAddress("10.0.0.1", 4222), tmp_path)
