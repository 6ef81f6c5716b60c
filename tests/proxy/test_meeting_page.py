"""In Chromium: an archivist names, searches, erases and settles on a closed meeting's page."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any
from zipfile import is_zipfile

import pytest
from playwright.async_api import Page, expect

from micmesh.client import Client
from tests.cable import Cable, cable
from tests.gateway.scripted_room import ScriptedRoom, venue
from tests.proxy.chromium import answer, browser, enter, look_at, needs_chromium, texts, until
from tests.proxy.earlier import Talker
from tests.proxy.test_export import archived_meeting

pytestmark = needs_chromium

BOARD = "rooms", "aspen", "meetings", "b0a2d"


@pytest.fixture
def settings(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[dict[str, Any]]:
    monkeypatch.chdir(Path(__file__).parents[2])  # where the child process finds the recogniser
    with archived_meeting(tmp_path) as settings:
        yield settings


@asynccontextmanager
async def board(settings: dict[str, Any]) -> AsyncIterator[tuple[Page, Client, Cable]]:
    async with venue(ScriptedRoom(), **settings) as access, cable(access.port) as network, browser() as page:
        await page.goto(f"{network.url}/transcript#room=aspen&id=b0a2d")
        await until(page, "document.querySelector('#lines li') && !document.querySelector('#progress').textContent")
        yield page, Client(access.url), network


async def until_named(owner: Client, *names: str) -> None:
    async with asyncio.timeout(60):
        while tuple(it.get("name") for it in (await owner.request("GET", *BOARD))["talkers"].values()) != names:
            await asyncio.sleep(0.1)


@pytest.mark.slow
def test_one_name_is_typed_while_another_is_saved(settings: dict[str, Any]) -> None:
    async def story() -> None:
        async with board(settings) as (page, owner, _):
            await page.click("[aria-label='Name of talker 2']")
            await page.keyboard.type(" Byron")
            await page.click("[aria-label='Name of talker 3']")
            await page.keyboard.type("Grace")
            await expect(page.locator("[aria-label='Erase Bob Byron']")).to_be_visible()
            await page.keyboard.type(" Hopper\n")
            await until_named(owner, "Ada", "Bob Byron", "Grace Hopper")

    asyncio.run(story())


@pytest.mark.slow
def test_the_page_and_a_name_outlast_a_break_in_the_network(settings: dict[str, Any]) -> None:
    async def story() -> None:
        async with board(settings) as (page, owner, network):
            lines = await texts(page, "#lines span")
            await page.click("[aria-label='Name of talker 3']")
            await page.keyboard.type("Gra")
            network.cut()
            await expect(page.locator("#problem")).to_contain_text("does not answer")
            await page.keyboard.type("ce")
            await page.keyboard.press("Tab")
            await expect(page.locator("#notice")).to_contain_text("not saved yet")
            await asyncio.sleep(4)  # in which the meeting is asked for in vain
            await look_at(page, "no-network")
            assert await page.inner_text("#name") == "Board" and await texts(page, "#lines span") == lines
            network.mend()
            await until_named(owner, "Ada", "Bob", "Grace")
            await expect(page.locator("#problem")).to_be_hidden()

    asyncio.run(story())


@pytest.mark.slow
def test_a_search_finds_words_in_any_order_and_without_their_accents(settings: dict[str, Any]) -> None:
    async def story() -> None:
        async with board(settings) as (page, owner, _):
            await enter(page, "[aria-label='Name of talker 3']", "Seán")
            await expect(page.locator("#lines")).to_contain_text("Seán")
            await enter(page, "[type=search]", "sound sean seconds")
            assert await texts(page, "#lines li:visible b") == ["Seán"]
            assert await texts(page, "#lines mark") == ["Seán", "seconds", "sound"]
            await page.keyboard.type(" zebra")
            await expect(page.locator("#hits")).to_have_text("No line matches.")
            assert not await texts(page, "#lines li:visible")
            assert len((await owner.request("GET", "meetings", q="SEAN"))["meetings"]) == 1

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize(("verdict", "is_erased"), [("Keep", False), ("Erase", True)])
def test_erasing_streams_that_were_joined_by_voice_asks_first_and_is_settled_on_the_page(
    verdict: str, is_erased: bool, tmp_path: Path
) -> None:
    def join(meeting) -> None:
        meeting.talkers = {1: Talker(["701", "703"], "Ada", is_guessed=True), 2: Talker(["702"], "Bob")}

    async def story() -> None:
        async with board(settings) as (page, owner, _):
            orders = list[str]()
            page.on("request", lambda request: orders.extend([request.url] * (request.method != "GET")))
            await page.click("[aria-label='Erase Ada']")
            await answer(page, "Erase")  # with no stream ticked
            await page.check(".question [value='701']")
            await look_at(page, "erase")
            await answer(page, "Cancel")
            await page.click("[aria-label='Erase Ada']")
            await page.check(".question [value='701']")
            await page.keyboard.press("Escape")
            await page.click("[aria-label='Erase Ada']")
            await page.check(".question [value='701']")
            assert not orders
            await answer(page, "Erase")

            await expect(page.locator("#doubts li")).to_contain_text(["703"])
            await look_at(page, "doubt")
            async with page.expect_response(lambda it: "/doubts/" in it.url) as clip:
                await page.locator("#doubts").get_by_role("button", name="Hear").click()
            assert (await clip.value).ok
            await page.locator("#doubts").get_by_role("button", name=verdict).click()
            await answer(page, verdict)
            await expect(page.locator("#doubts")).to_be_hidden()
            talkers = (await owner.request("GET", *BOARD))["talkers"].values()
            erased = {stream for it in talkers if it.get("erased_at") for stream in it["streams"]}
            assert erased == ({"701", "703"} if is_erased else {"701"})

    with archived_meeting(tmp_path, join) as settings:
        asyncio.run(story())


@pytest.mark.slow
def test_an_export_whose_bytes_stop_coming_begins_again(settings: dict[str, Any]) -> None:
    stall_once = """() => {
      const real = fetch, stalled = new ReadableStream({ start: (it) => it.enqueue(new Uint8Array(9)) });
      window.fetch = async (url, options) => {
        if (!url.includes("/export")) return real(url, options);
        window.fetch = real;
        return new Response(stalled);
      };
    }"""

    async def story() -> None:
        async with board(settings) as (page, _, _):
            await page.evaluate(stall_once)
            async with page.expect_download(timeout=180_000) as download:
                await page.click("[data-do=export]")
            assert is_zipfile(await (await download.value).path())

    asyncio.run(story())


@pytest.mark.slow
def test_a_deleted_meeting_cannot_be_exported(settings: dict[str, Any]) -> None:
    async def story() -> None:
        async with board(settings) as (page, owner, _):
            await expect(export := page.locator("[data-do=export]")).to_be_visible()
            await owner.request("DELETE", *BOARD)
            await expect(export).to_be_hidden()
            assert "Board" not in await page.inner_text("body") + await page.title()

    asyncio.run(story())
