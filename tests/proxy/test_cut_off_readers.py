"""A proxy that hears no gateway and no archive sends nothing more for a token or a code (AX2, AX3).

It may have missed a revocation, a deletion, or the next client's meeting.
"""

import asyncio
import json
import time
from contextlib import asynccontextmanager, suppress

import aiohttp
import pytest

from micmesh import vital
from micmesh.common import InputError
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.orders.facts import TOKENS
from micmesh.proxy.access.token_book import REVOKED
from micmesh.proxy.meetings.exporting import Exporter
from micmesh.proxy.meetings.notes import Seals, key_from
from micmesh.proxy.meetings.venue import WORD_LASTS_S
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import LAPSED
from tests.gateway.scripted_room import live_room, venue
from tests.patience import PatientClient
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions
from tests.proxy.test_access import SECRET
from tests.proxy.test_meetings import until

pytestmark = pytest.mark.slow
MEETINGS = "rooms", "aspen", "meetings"
TITLE = "Sale of the firm"
STOPS = "mute", "close"


class Cables:
    """The proxy's, to its gateway and to the archive."""

    def __init__(self, monkeypatch):
        self._cut = set()
        self._fail_while_cut(monkeypatch, Gateways, "_exchange", TimeoutError)
        self._fail_while_cut(monkeypatch, MemoryServers, "_ask", InputError)

    async def cut(self):
        """Returns when a revocation that another proxy had taken at once would be confirmed."""
        self._cut = {Gateways, MemoryServers}
        await asyncio.sleep(WORD_LASTS_S)

    def mend_the_gateways(self):
        """A confirmed revocation is at every holder. These tests give it only to the gateway."""
        self._cut.remove(Gateways)

    def _fail_while_cut(self, monkeypatch, owner, name, failure):
        plain = getattr(owner, name)

        async def ask(*arguments):
            if owner in self._cut:
                raise failure("the cable is cut")
            return await plain(*arguments)

        monkeypatch.setattr(owner, name, ask)


@asynccontextmanager
async def meeting():
    """Yields the room, its owner's client, and a session."""
    async with (
        asyncio.timeout(120),
        venue(room := live_room(), SECRET, lab_opens_at=None) as access,
        aiohttp.ClientSession(access.url) as session,
    ):
        owner = PatientClient(access.url, SECRET)
        await owner.request("POST", *MEETINGS, body={"title": TITLE, "retention_days": 1, "words": ["Acme"]})
        yield room, owner, session


def revoke_at_another_proxy(room, id):
    room.learn(Seals(key_from(SECRET)).note(TOKENS + id[0], REVOKED + id, 0, ""))


@with_an_archive
def test_readers_get_no_word_while_their_proxy_is_cut_off_and_then_only_those_who_still_may(monkeypatch):
    script_captions(monkeypatch, [("1", str(number), True) for number in range(600)], every_s=0.1)
    cables, lines = Cables(monkeypatch), {}

    async def read(name, socket):
        async for message in socket:
            lines[name] += [(start, int(text)) for _, start, text in json.loads(message.data).get("lines", ())]

    async def story():
        async with meeting() as (room, owner, session), aiohttp.ClientSession() as attendees:
            invitation = await owner.request("GET", *MEETINGS, "current", "invitation")
            screen = (await owner.request("PUT", "rooms", "aspen", "links", "screen"))["links"]["screen"]["url"]
            feed, sockets = "/v1/rooms/aspen/captions?token=", {}
            for name, code in ("code", invitation["code"]), ("screen", screen.partition("token=")[2]):
                sockets[name] = await attendees.ws_connect(invitation["site"] + feed + code)
            for name in "kept", "revoked":
                made = await owner.request("POST", "tokens", body={"who": name, "role": "captions"})
                sockets[name] = await session.ws_connect(feed + made["token"])
            lines.update({name: [] for name in sockets})
            async with vital.alongside(*(read(name, socket) for name, socket in sockets.items())):
                await until(lambda: all(lines.values()))
                await cables.cut()
                confirmed_at = time.time()
                revoke_at_another_proxy(room, made["id"])
                await asyncio.sleep(3)
                assert not [name for name, had in lines.items() if max(had)[0] > confirmed_at + 0.5]

                cables.mend_the_gateways()
                healed_at = time.time()
                await until(lambda: all(max(lines[name])[0] > healed_at + 1 for name in ("code", "screen", "kept")))
                await until(lambda: sockets["revoked"].closed)
            assert sockets["revoked"].close_code == LAPSED and max(lines.pop("revoked"))[0] <= confirmed_at + 0.5
        for had in lines.values():
            numbers = {number for _, number in had}
            assert numbers == {*range(min(numbers), max(numbers) + 1)}

    asyncio.run(story())


@pytest.mark.parametrize("is_revoked", [False, True])
@with_an_archive
def test_a_download_waits_while_its_proxy_is_cut_off_and_goes_on_only_if_it_still_may(
    monkeypatch, tmp_path, is_revoked
):
    size, cables = 2**26, Cables(monkeypatch)

    async def make(*_):
        with (packed := tmp_path / "meeting.zip").open("wb") as file:
            file.truncate(size)
        return packed

    async def story():
        async with meeting() as (room, owner, session):
            guest = await owner.request("POST", *MEETINGS, "current", "guests", body={"who": "Acme"})
            path = f"/v1/rooms/aspen/meetings/{guest['meeting']}/export?token={guest['token']}"
            answer, got = await session.get(path), 0
            assert answer.status == 200

            async def download():
                nonlocal got
                with suppress(aiohttp.ClientError):
                    async for chunk in answer.content.iter_any():
                        got += len(chunk)

            await cables.cut()
            downloading = asyncio.create_task(download())
            await asyncio.wait([downloading], timeout=2)
            assert got < size / 2 and not downloading.done()  # the buffers have some
            if is_revoked:
                revoke_at_another_proxy(room, guest["id"])
            cables.mend_the_gateways()
            await downloading
            assert got < size / 2 if is_revoked else got == size

    monkeypatch.setattr(Exporter, "_make", make)
    asyncio.run(story())


@with_an_archive
def test_a_stop_on_old_knowledge_is_answered_with_no_title_and_no_word(monkeypatch):
    cables = Cables(monkeypatch)

    async def story():
        async with meeting() as (_, owner, session):
            token = (await owner.request("POST", "tokens", body={"who": "Ben", "role": "operate"}))["token"]
            first = (await owner.request("POST", *MEETINGS, "current", "close"))["id"]
            await owner.request("POST", *MEETINGS, body={"title": "Next", "retention_days": 1})
            await cables.cut()
            answers = [await session.post(f"/v1/rooms/aspen/meetings/{first}/{stop}?token={token}") for stop in STOPS]
            assert [answer.status for answer in answers] == [409, 200]
            for answer in answers:
                assert TITLE not in await answer.text() and "Acme" not in await answer.text()

    asyncio.run(story())
