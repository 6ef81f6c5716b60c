"""In Chromium: the owner lets an archivist in, who reads, hears, merges and erases in a meeting on a real archive."""

import asyncio
from pathlib import Path
from typing import Any

import pytest
from playwright.async_api import Page

from micmesh.client import Client
from tests.gateway.scripted_room import ScriptedRoom, venue
from tests.proxy.chromium import (
    answer,
    browser,
    enter,
    look_at,
    needs_chromium,
    texts,
    until,
)
from tests.proxy.test_access import SECRET, token
from tests.proxy.test_export import archived_meeting

pytestmark = needs_chromium

SPY = """const play = Audio.prototype.play;
Audio.prototype.play = function () { return play.call(this).then(() => (window.played_s = this.duration)); }; null"""


def shown(selector: str) -> str:
    return (
        f"[...document.querySelectorAll('{selector}')].filter((it) => it.checkVisibility()).map((it) => it.textContent)"
    )


async def let_an_archivist_in(page: Page, url: str) -> str:
    await page.goto(f"{url}/#token={token('owner', '*')}")
    await until(page, "!location.hash && document.querySelector('#one-machine')?.checkVisibility()")
    await page.goto(f"{url}/people")
    await page.get_by_text("Nobody yet.").wait_for()
    await page.select_option("[name=role]", "archive")
    await enter(page, "[name=who]", "Grace")
    await until(page, "document.querySelector('#made').checkVisibility()")
    await look_at(page, "people")
    return str(await page.evaluate("document.querySelector('[name=url]').value"))


async def work_on_the_meeting(page: Page) -> None:
    await until(page, "document.querySelector('.meeting .state')?.textContent")
    assert await page.evaluate(shown("nav a, main button")) == ["Rooms", "Meetings"]
    await page.click("[href='/meetings']")
    await until(page, "!!document.querySelector('a.card')")
    await look_at(page, "meetings")
    await page.click("a.card")
    await until(page, "document.querySelector('#lines li') && !document.querySelector('#progress').textContent")
    await page.evaluate(SPY)
    assert set(await texts(page, "#lines b")) >= {"Bob", "Talker 3"}

    await enter(page, "[type=search]", "talker 3")
    assert await page.evaluate(shown("#lines b")) == ["Talker 3"]
    await page.click("#lines li:not([hidden]) button")
    assert 2 < await until(page, "window.played_s") < 5
    await page.evaluate("window.played_s = 0")
    await page.locator("[type=search]").clear()
    await enter(page, "[type=search]", "<OF>")
    await page.click("[aria-label='Hear Bob']")
    await until(page, "window.played_s")
    await look_at(page, "transcript")

    await page.click("[aria-label='Merge Talker 3']")
    await page.select_option(".question select", label="Bob (talker 2)")
    await answer(page, "Merge")
    await until(page, "document.querySelectorAll('#talkers li').length === 2")
    assert "Talker 3" not in await texts(page, "#lines b")
    lines = len(await texts(page, "#lines b"))
    await page.click("[aria-label='Erase Ada']")
    assert "1 s of their speech will go, and 2 s of other people's" in await answer(page, "Erase")
    await until(page, "document.querySelector('#talkers span').textContent === 'erased'")
    is_made_anew = "document.querySelector('#lines b') && !document.querySelector('#progress').textContent"
    await until(page, f"{is_made_anew} && document.querySelectorAll('#lines b').length < {lines}")
    await until(page, "[...new Set([...document.querySelectorAll('#lines b')].map(it => it.textContent))] == 'Bob'")


@pytest.mark.slow
def test_an_archivist_is_let_in_by_a_link_works_on_a_meeting_and_is_shut_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(Path(__file__).parents[2])  # where the child process finds the recogniser

    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), SECRET, **settings) as access, browser() as page:
            await page.goto(link := await let_an_archivist_in(page, access.url))
            await until(page, "document.querySelector('#notice')?.textContent.includes('sign out before')")
            await until(page, "document.querySelector('nav button').checkVisibility()")
            await page.click("nav button")
            await until(page, "!!document.querySelector('.login')")
            await page.goto(link)
            await work_on_the_meeting(page)
            await page.goto(f"{access.url}/people#token={token('owner', '*')}")
            await until(page, "!!document.querySelector('main li button')")
            await page.click("[aria-label='Revoke Grace']")
            await answer(page, "Revoke")
            await page.get_by_text("Nobody yet.").wait_for()
            await page.goto(link)
            await until(page, "document.querySelector('#notice')?.textContent.includes('revoked')")
            await page.goto(f"{access.url}/meetings#token=junk")
            await until(page, "document.querySelector('#notice')?.textContent.includes('stay signed in')")
            await until(page, "document.body.dataset.roles?.includes('owner')")

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("order", "left"), [(["talkers", "1"], {"Bob", "Talker 3"}), ([], set())], ids=["erase", "delete"]
)
def test_what_a_colleague_erases_leaves_a_transcript_that_is_open(
    order: list[str], left: set[str], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(Path(__file__).parents[2])

    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), **settings) as access, browser() as page:
            await page.goto(f"{access.url}/transcript#room=aspen&id=b0a2d")
            await until(page, "document.querySelector('#lines li') && !document.querySelector('#progress').textContent")
            assert "Ada" in await texts(page, "#lines b")
            await Client(access.url).request("DELETE", "rooms", "aspen", "meetings", "b0a2d", *order)
            await until(page, "!/Ada/.test(document.body.innerText + document.querySelector('#talkers input')?.value)")
            assert set(await texts(page, "#lines b")) <= left

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))


def test_the_page_of_the_latest_meeting_deletes_the_one_that_it_shows(tmp_path: Path) -> None:
    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), **settings) as access, browser() as page:
            await page.goto(f"{access.url}/transcript#room=aspen&id=latest")
            await until(page, "document.querySelector('#name')?.textContent === 'Board'")
            owner, meetings = Client(access.url), ("rooms", "aspen", "meetings")
            await owner.request("POST", *meetings, body={"title": "Next", "retention_days": 1})
            await owner.request("POST", *meetings, "current", "close")
            await page.click("[data-do=delete]")
            await answer(page, "Delete")
            await until(page, "location.pathname === '/meetings'")
            assert [it["title"] for it in (await owner.request("GET", "meetings"))["meetings"]] == ["Next"]

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))
