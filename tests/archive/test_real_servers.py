"""Three real JetStream servers, killed, frozen and wiped."""

import asyncio
import math
import select
import signal
import socket
from pathlib import Path
from random import Random
from unittest.mock import AsyncMock, patch

import pytest
from nats.aio.client import Client

from micmesh.archive.exchange import Answer, Request
from micmesh.archive.history import History
from micmesh.archive.replica import Filed, Handle, Replica, Rules, State
from micmesh.archive.scrub import Scrubber
from micmesh.archive.segment import PAGES_A_DAY, Segment, cut
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.stores import Servers as Archivist
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.commands.cli import main
from micmesh.common import InputError
from micmesh.events import Event, Frame, Gap, Saved
from micmesh.gateway.archive_care import caring
from micmesh.lab.emulation.memory_archive import MemoryArchive
from micmesh.orders.facts import ROOM, Erase
from micmesh.web.alarms import Alarm, Alarms
from tests.archive.erasures import covers, delete
from tests.archive.fir import catch_up, fill_with, opened, store, stored
from tests.archive.servers import TOKEN, Servers, connected, copy_while_in_use, write_all
from tests.gateway.scripted_room import meeting

MEETING = meeting("fir")
REQUESTS = MEETING.requests
EVENTS = [event for page in MEETING.pages for event in page.events]


def segments_of(request: Request) -> list[Segment]:
    return cut(request.records, None, 0)


def test_a_connection_that_is_reset_just_before_a_write_counts_as_a_silent_server(servers: Servers) -> None:
    """uvloop raises that for a transport that has closed."""

    async def story() -> None:
        async with connected(servers.urls) as archive:
            await write_all(archive, REQUESTS[:5])
            closed, replica = AsyncMock(side_effect=RuntimeError("the handler is closed")), archive.replicas[0]
            while not replica.is_connected:
                await archive.union.look()
            client = replica._client
            assert client
            with patch.multiple(client, request=closed, close=closed):
                assert await replica.look() is None
            await client.close()
            await write_all(archive, REQUESTS[5:10])

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize(("wiped", "killed"), [(0, 1), (2, 0)])
def test_wiping_one_server_and_then_killing_another_loses_nothing(servers: Servers, wiped: int, killed: int) -> None:
    async def story() -> None:
        await catch_up(servers)
        async with connected(servers.urls) as archive:
            await write_all(archive, REQUESTS[:20])
            servers.kill(wiped, wipe=True)
            await write_all(archive, REQUESTS[20:40])
            await servers.restart(wiped)
            servers.kill(killed)  # at once, so that only one full copy is left
            await write_all(archive, REQUESTS[40:])
        assert await stored(servers.urls) == EVENTS

    asyncio.run(story())


@pytest.mark.slow
def test_a_wiped_server_that_has_caught_up_stands_in_for_one_that_never_returns(servers: Servers) -> None:
    async def story() -> None:
        await store(servers, REQUESTS[:40])
        servers.kill(1, wipe=True)
        await servers.restart(1)
        await catch_up(servers)
        servers.kill(0, wipe=True)
        await store(servers, REQUESTS[40:])
        assert await stored(servers.urls) == EVENTS
        servers.kill(2, wipe=True)
        assert await stored(servers.urls[1:2]) == EVENTS

    asyncio.run(story())


def test_a_listing_whose_consumer_has_gone_is_not_taken_for_whole(servers, monkeypatch):
    async def publish(client, subject, *more, send=Client.publish, **named):
        if ".MSG.NEXT." in subject:
            await client.request(subject.replace("MSG.NEXT", "DELETE"))
        await send(client, subject, *more, **named)

    async def story():
        await store(servers, REQUESTS[:20])
        async with connected(servers.urls) as reader:
            page = await anext(reader.union.last_pages(1))
            monkeypatch.setattr(Client, "publish", publish)
            assert await reader.replicas[0].labels(page) is None

    asyncio.run(story())


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_two_servers_that_lack_saved_audio_take_new_audio_but_do_not_answer_for_the_old(
    servers: Servers, disk: str
) -> None:
    async def story() -> None:
        await store(servers, REQUESTS[:20])
        copy_while_in_use(servers.folder / "1", servers.folder / "old")
        servers.kill(0)
        await store(servers, REQUESTS[20:40])
        servers.kill(2)
        servers.kill(1, wipe=True)
        if disk == "old":
            (servers.folder / "old").rename(servers.folder / "1")
        await servers.restart(0, 1)  # the two are a majority, and neither has requests 20 to 39
        await store(servers, REQUESTS[40:])
        async with connected(servers.urls) as reader:
            with pytest.raises(ArchiveUnreachableError, match="silent"):
                await anext(History(reader.union, "fir").pages())
            assert not (await anext(reader.pages_since(0))).is_sure
        await servers.restart(2)
        assert await stored(servers.urls) == EVENTS

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("frozen", [0, 2])
def test_two_gateways_that_store_the_same_frames_in_any_order_across_a_frozen_server_leave_one_history(
    servers: Servers, frozen: int
) -> None:
    async def story() -> None:
        async with connected(servers.urls) as first, connected(servers.urls) as second:
            await write_all(first, REQUESTS[:5])
            servers.processes[frozen].send_signal(signal.SIGSTOP)
            await asyncio.gather(write_all(first, REQUESTS[5:40]), write_all(second, REQUESTS[:9:-1]))
            servers.processes[frozen].send_signal(signal.SIGCONT)
        assert await stored(servers.urls) == EVENTS

    asyncio.run(story())


@pytest.mark.slow
def test_a_gateway_refills_three_servers_that_were_wiped_together(servers: Servers) -> None:
    async def story() -> None:
        async with connected(servers.urls) as archive:
            await write_all(archive, REQUESTS[:30])
            for index in range(3):
                servers.kill(index, wipe=True)
            await servers.restart(0, 1, 2)
            await write_all(archive, REQUESTS[30:])
            scrubber = Scrubber(archive.union, archive.writer)
            while not archive.writer.is_surveyed:
                await scrubber.step()
        assert await stored(servers.urls) == EVENTS

    asyncio.run(story())


def flip_a_bit(servers: Servers, index: int, damaged: Segment) -> None:
    """While the server is stopped, as rot that it finds on reading its disk."""
    servers.processes[index].terminate()
    servers.processes.pop(index).wait()
    (path,) = (path for path in servers.files_with(damaged.body) if servers.folder / str(index) in path.parents)
    data = bytearray(path.read_bytes())
    data[data.find(damaged.body) + 25] ^= 1
    path.write_bytes(data)


@pytest.mark.slow
@pytest.mark.parametrize("rotten", [10, -1])
def test_a_flipped_bit_on_one_server_hides_nothing_and_is_found_and_repaired(
    servers: Servers, monkeypatch: pytest.MonkeyPatch, rotten: int
) -> None:
    async def story() -> None:
        flip_a_bit(servers, 0, (await fill_with(servers, REQUESTS))[rotten])
        await servers.restart(0)
        assert await stored(servers.urls) == EVENTS

    asyncio.run(story())
    monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", TOKEN)
    urls = ",".join(servers.urls)
    assert [main(["archive", action, urls, "fir"]) for action in ("verify", "scrub", "verify")] == [1, 0, 0]
    assert asyncio.run(stored(servers.urls[:1])) == EVENTS


@pytest.mark.slow
def test_a_segment_that_is_damaged_on_every_server_is_a_gap_and_history_goes_on(
    servers: Servers, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        damaged = (await fill_with(servers, REQUESTS))[10]
        for index in range(3):
            flip_a_bit(servers, index, damaged)
        await servers.restart(0, 1, 2)
        read, lost, (run,) = (
            await stored(servers.urls),
            [it for _, it in damaged.contents().records],
            damaged.label.settled,
        )
        assert [it for it in read if isinstance(it, Gap)] == [Gap("fir", "1", run.first, run.last, "damaged")]
        assert [it for it in read if not isinstance(it, Gap)] == [it for it in EVENTS if it not in lost]

    asyncio.run(story())
    monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", TOKEN)
    assert [main(["archive", action, ",".join(servers.urls), "fir"]) for action in ("verify", "scrub")] == [1, 1]


def test_undecodable_messages_stop_neither_saving_nor_reading(servers: Servers) -> None:
    async def story() -> None:
        await store(servers, REQUESTS[:5])
        page = segments_of(REQUESTS[0])[0].label.page
        for url in servers.urls:
            async with await servers.connect(url, "fir") as vandal:
                for subject in (f"segments.{page // PAGES_A_DAY}.{page}", "notes.state"):
                    await vandal.jetstream(timeout=30).publish(f"micmesh-fir.{subject}", b"rot")
        await store(servers, REQUESTS[5:])
        assert await stored(servers.urls) == EVENTS

    asyncio.run(story())


@pytest.mark.slow
def test_deleted_audio_leaves_every_disk_even_one_that_was_off(servers: Servers) -> None:
    async def story() -> list[Event]:
        segments = await fill_with(servers, REQUESTS)
        servers.kill(0)
        await Archivist(servers.urls, TOKEN).delete("fir", 0, math.inf, "2")
        await Archivist(servers.urls, TOKEN).sweep("fir")
        await servers.restart(0)
        await catch_up(servers)
        assert [not servers.files_with(it.body) for it in segments] == ["2" in it.label.audible for it in segments]
        return await stored(servers.urls[:1])

    events = asyncio.run(story())
    assert [it.first for it in events if isinstance(it, Gap) and (it.stream, it.why) == ("2", "deleted")] == [
        *range(100)
    ]
    kept = [it for it in EVENTS if not (isinstance(it, Frame | Saved) and it.stream == "2")]
    assert [it for it in events if not isinstance(it, Gap)] == kept


@pytest.mark.slow
def test_forty_thousand_erased_moments_are_kept(servers: Servers) -> None:
    moments = Erase(ROOM, "", tuple((MEETING.now - 1 - it, MEETING.now - 0.9 - it) for it in range(40_000)))

    async def story() -> None:
        await store(servers, REQUESTS)
        async with connected(servers.urls) as archive:
            await delete(archive.union, moments)
        assert (await Archivist(servers.urls, TOKEN).orders("fir")).ledger.meeting(ROOM).all(Erase) == [moments]
        frames = [it for it in await stored(servers.urls) if isinstance(it, Frame)]
        assert frames == [it for it in EVENTS if isinstance(it, Frame) and not covers(moments, it)]

    asyncio.run(story())


def test_a_server_in_memory_answers_as_a_real_one(servers: Servers) -> None:
    memory, segments = MemoryArchive(Random(0), lambda: 0.0), [it for each in REQUESTS for it in segments_of(each)]
    page = segments[0].label.page

    async def dialogue(replica: Replica) -> list[object]:
        async def listed() -> dict[int, object]:
            labels = await replica.labels(page) or {}
            return {number: (labels[it], await replica.get(it)) for number, it in enumerate(sorted(labels))}

        said: list[object] = [await replica.days(), await replica.pages(page // PAGES_A_DAY), await listed()]
        view = await replica.look()
        assert view
        for _ in range(2):  # the second is made from a stale view
            changed = await replica.put_state(view, State(rules=Rules(term=7)))
            said.append(changed and changed.state)
        said += [await replica.put(it) for it in (*segments[:2], segments[0], segments[-1])]
        said += [await replica.days(), await replica.pages(page // PAGES_A_DAY), await listed()]
        first = min(await replica.labels(page) or {})
        said += [await replica.remove(first), await replica.remove(first), await replica.get(first), await listed()]
        said += [
            await replica.get_orders(view.boot, "a"),
            await replica.put_orders(view.boot, "a", Filed(0, b"d"), b"b"),
            await replica.put_orders(view.boot, "a", Filed(0, b"e"), b"from a stale index"),
            await replica.put_orders(view.boot, "", Filed(0, b"f"), b"c"),
            await replica.put_orders(view.boot, "a", Filed(1, b"g", 2.0, b"s"), b"d"),
            await replica.put_orders("earlier", "b", Filed(), b""),
            await replica.get_orders(view.boot, "a"),
            [await replica.list_orders(view.boot, after) for after in (0, 2, 3)],
            await replica.get_orders_from(view.boot, 2),
            (await replica.look()).orders_at,
        ]
        of_another_boot = Handle("earlier", first.sequence + 1)
        return [*said, await replica.get(of_another_boot), await replica.remove(of_another_boot), await listed()]

    async def story() -> None:
        await servers.listening()
        async with connected(servers.urls[:1]) as real:
            await real.union.look()
            assert await dialogue(real.replicas[0]) == await dialogue(memory.open("fir").replicas[0])

    asyncio.run(story())


@pytest.mark.slow
def test_a_frozen_server_is_passed_over_within_one_request() -> None:
    async def story(urls: list[str]) -> Answer:
        async with opened(urls) as archive:
            return await archive.writer.exchange(Request(1))

    with socket.create_server(("127.0.0.1", 0)) as frozen, socket.create_server(("127.0.0.1", 0)) as second:
        urls = [f"nats://127.0.0.1:{server.getsockname()[1]}" for server in (frozen, second)]
        assert asyncio.run(story(urls)) == Answer(stored=False, known=None)
        assert select.select([second], [], [], 0)[0], "it was never dialled"


def test_a_gateway_raises_an_alarm_while_two_servers_are_away(servers: Servers) -> None:
    async def story() -> None:
        alarms = Alarms()
        await servers.listening()
        servers.kill(0)
        servers.kill(1)
        async with opened(servers.urls) as archive, caring(archive, alarms), asyncio.timeout(30):
            while Alarm.ARCHIVE_DOWN not in alarms.current(archive.union.unix_s()):
                await asyncio.sleep(0.05)

    asyncio.run(story())


@pytest.mark.parametrize(("scheme", "why"), [("nats", "does not answer"), ("tls", "speaks no TLS")])
def test_a_gateway_that_starts_with_one_good_server_blames_only_the_others(
    servers: Servers, scheme: str, why: str
) -> None:
    urls = [*(url.replace("nats", scheme) for url in servers.urls[:2]), servers.urls[2]]
    blame = f"the archive takes no audio: {urls[0]} {why}; {urls[1]} {why}"

    async def story() -> None:
        alarms = Alarms()
        await servers.listening()
        for server in range(2 if scheme == "nats" else 0):
            servers.kill(server)
        async with opened(urls) as archive, caring(archive, alarms), asyncio.timeout(30):
            while alarms.current(archive.union.unix_s()).get(Alarm.ARCHIVE_DOWN) != blame:
                await asyncio.sleep(0.05)

    asyncio.run(story())


def test_a_server_off_loopback_needs_a_token(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="needs a token"):
        server_command(ServerAddress("10.0.0.1", 4222), tmp_path)
