"""A meeting's transcript on real archive servers: stored, corrected, searched, shared and erased."""

import asyncio
from io import BytesIO
from zipfile import ZipFile

import pytest

from micmesh import vital
from micmesh.archive.stores import Servers
from micmesh.client import Client
from micmesh.commands.cli import main
from micmesh.common import InputError
from micmesh.orders.spans import Moments
from tests.proxy.talking_venue import SECRET, Screen, eventually, hall, servers

__all__ = ["hall", "servers"]

HEARD = "3 seconds <of> sound"
CORRECTED = "Zoë's <b>budget</b> 予算案を承認 مرحبا"
NO_RECOGNISER = "no.such.module:Recogniser"


async def found(hall, client, words):
    meetings = (await client.request("GET", "transcripts", q=words))["meetings"]  # other tests' rooms too
    return [line[3] for it in meetings if it["room"] == hall.name for line in it["lines"]]


async def command(url, *words):
    return await asyncio.to_thread(main, ["meeting", *words, "--url", url, "--token", SECRET])


@pytest.mark.slow
def test_corrections_outlast_their_proxy_and_reach_search_and_export_and_an_erasure_takes_them(hall, capsys):
    async def story():
        async with hall.running():
            async with hall.proxy() as url:
                await hall.open(client := Client(url, SECRET))
                await hall.say("701")
                await hall.wait(32)
                await hall.say("702", "703")
                await hall.close(client)
                first, second, third = await hall.transcript(client)
                assert await command(url, "correct", hall.name, first["id"], "--text", CORRECTED) == 0
                await client.request("PATCH", *hall.meeting, "transcript", second["id"], body={"talker": 3})
                await client.request("PATCH", *hall.meeting, "transcript", third["id"], body={"text": ""})
                await client.request("PATCH", *hall.meeting, "talkers", "3", body={"name": "Grace"})
                with pytest.raises(InputError, match="has no line"):
                    await client.request("PATCH", *hall.meeting, "transcript", "nonsense", body={"text": "a"})
            assert sum(CORRECTED in hall.on_disk(it) for it in range(3)) >= 2 and not hall.servers.files_with(b"budget")

            async with hall.proxy(recogniser=NO_RECOGNISER) as url:
                lines = await hall.transcript(client := Client(url, SECRET))
                assert [(it["speaker"][:3], it["text"]) for it in lines] == [
                    ("701", CORRECTED),
                    ("703", HEARD),
                    ("703", ""),
                ]
                assert await eventually(lambda: found(hall, client, "ZOE 承認")) == [CORRECTED]
                assert await found(hall, client, "budget zebra") == []
                await client.download(file := BytesIO(), *hall.meeting, "export")
                with ZipFile(file) as packed:
                    text = packed.read(next(it for it in packed.namelist() if it.endswith("transcript.txt"))).decode()
                assert CORRECTED in text and f"Grace: {HEARD}" in text and text.count(HEARD) == 1
                capsys.readouterr()
                assert await command(url, "transcript", hall.name) == await command(url, "search", "مرحبا") == 0
                assert capsys.readouterr().out.count(f"Talker 1\t{CORRECTED}") == 2

                await client.request("DELETE", *hall.meeting, "talkers", "1")
                assert await found(hall, client, "budget") == []
                await eventually(lambda: not hall.on_disk() & {CORRECTED, ("701", HEARD)})
                assert ("702", HEARD) in hall.on_disk()
                await client.request("DELETE", *hall.meeting)
                await eventually(lambda: not hall.on_disk())

    asyncio.run(story())


@pytest.mark.slow
def test_a_line_that_staff_gave_to_a_talker_is_withheld_when_they_are_erased_and_goes_with_that_doubt(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.wait(32)
            await hall.say("702")
            await hall.close(client)
            line = (await hall.transcript(client))[1]
            await client.request("PATCH", *hall.meeting, "transcript", line["id"], body={"talker": 1})
            with pytest.raises(InputError, match="only withheld"):
                await client.request("DELETE", *hall.meeting, "talkers", "1")
            doubts = [*(await client.request("GET", *hall.meeting))["doubts"]]
            await client.request("POST", *hall.meeting, "settle", body={"erase": True, "doubts": doubts})
            await eventually(lambda: not hall.on_disk())

    asyncio.run(story())


@pytest.mark.slow
def test_a_meeting_is_transcribed_again_but_for_its_corrected_lines(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701", "702")
            await hall.close(client)
            first, second = await hall.transcript(client)
            await client.request("PATCH", *hall.meeting, "transcript", first["id"], body={"text": CORRECTED})
            assert await command(url, "transcript", hall.name, "--again") == 0
            kept, new = await hall.transcript(client)
            assert (kept["text"], new["text"]) == (CORRECTED, HEARD) and new["id"] != second["id"]

    asyncio.run(story())


@pytest.mark.slow
def test_what_an_erasure_leaves_of_a_line_is_read_again_though_no_proxy_gave_the_order(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            (line,) = await hall.transcript(client)
            assert hall.on_disk() == {("701", HEARD)}
            archive = Servers(hall.servers.urls, hall.servers.token)
            assert len(await archive.hours(hall.name, Moments([(0, 2.0**40)]))) <= 49
            await archive.delete(hall.name, line["start"] - 1, line["start"] + 1)
            await archive.sweep(hall.name)
            await eventually(lambda: ("701", HEARD) not in hall.on_disk())
            assert [it["text"] for it in await hall.transcript(client)] == ["2 seconds <of> sound"]

    asyncio.run(story())


@pytest.mark.slow
def test_live_lines_are_stored_and_corrected_and_sound_that_came_late_is_added_at_the_close(hall):
    async def story():
        async with hall.running(), hall.proxy() as one, hall.proxy() as other:
            await hall.open(client := Client(one, SECRET))
            screens = Screen(hall.name, one), Screen(hall.name, other)
            async with vital.alongside(*(it.follow() for it in screens)):
                await eventually(lambda: hall.room.monitor.clients)
                await hall.say("701")
                await eventually(hall.on_disk)
                (line,) = (await client.request("GET", *hall.meeting, "transcript", details=""))["details"]
                await client.request("PATCH", *hall.meeting, "transcript", line["id"], body={"text": CORRECTED})
                await eventually(lambda: all([line[2] for line in it.lines] == [CORRECTED] for it in screens))
                hall.room.requests.append(hall.room.store_early(hall.room.id_for("702"), 48))
                await hall.wait(8)
                await hall.close(client)
            await eventually(lambda: ("702", HEARD) in hall.on_disk())
            assert [it["text"] for it in await hall.transcript(client)] == [CORRECTED, HEARD]

    asyncio.run(story())


@pytest.mark.slow
def test_a_correction_needs_two_servers_and_a_scrub_gives_it_to_a_wiped_one(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            path = *hall.meeting, "transcript", (await hall.transcript(client))[0]["id"]
            hall.servers.kill(0, wipe=True)
            await eventually(lambda: client.request("PATCH", *path, body={"text": CORRECTED}))
            hall.servers.kill(1)
            with pytest.raises(InputError):
                await client.request("PATCH", *path, body={"text": "never saved"})
        await hall.servers.restart(0, 1)

        async def is_mended():
            await Servers(hall.servers.urls, hall.servers.token).scrub(hall.name, repair=True)
            return hall.on_disk(0) == {CORRECTED, "", ("701", HEARD)}  # the empty one is its marker

        await eventually(is_mended)

    asyncio.run(story())
