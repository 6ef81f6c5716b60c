"""In Chromium: the owner lets an archivist in, who reads, hears, merges and erases in a meeting on a real archive."""

import asyncio
from pathlib import Path
from typing import Any

import pytest

from micmesh.client import Client
from tests.gateway.scripted_room import ScriptedRoom, venue
from tests.proxy.browser import CHROMIUM, Browser, browser, look_at
from tests.proxy.test_access import SECRET, token
from tests.proxy.test_export import archived_meeting

pytestmark = pytest.mark.skipif(not CHROMIUM, reason="Chromium is not installed")

SPY = """window.confirm = (question) => (window.asked = question); const play = Audio.prototype.play;
Audio.prototype.play = function () { return play.call(this).then(() => (window.played_s = this.duration)); }"""


def shown(selector: str) -> str:
    return (
        f"[...document.querySelectorAll('{selector}')].filter((it) => it.checkVisibility()).map((it) => it.textContent)"
    )


async def let_an_archivist_in(page: Browser, url: str) -> str:
    await page.open(f"{url}/#token={token('owner', '*')}")
    await page.until("!location.hash && document.querySelector('#one-machine')?.checkVisibility()")
    await page.open(f"{url}/people")
    await page.until("document.querySelector('main ul')?.textContent === 'Nobody yet.'")
    await page.evaluate("document.querySelector('[name=role]').value = 'archive'")
    await page.type("[name=who]", "Grace")
    await page.until("document.querySelector('#made').checkVisibility()")
    await look_at(page, "people")
    return str(await page.evaluate("document.querySelector('[name=url]').value"))


async def work_on_the_meeting(page: Browser) -> None:
    await page.until("document.querySelector('.meeting .state')?.textContent")
    assert await page.evaluate(shown("nav a, main button")) == ["Rooms", "Meetings"]
    await page.click("[href='/meetings']")
    await page.until("!!document.querySelector('a.card')")
    await look_at(page, "meetings")
    await page.click("a.card")
    await page.until("document.querySelector('#lines li') && !document.querySelector('#progress').textContent")
    await page.evaluate(SPY)
    assert set(await page.texts("#lines b")) >= {"Bob", "Talker 3"}

    await page.type("[type=search]", "talker 3")
    assert await page.evaluate(shown("#lines b")) == ["Talker 3"]
    await page.click("#lines li:not([hidden]) button")
    assert 2 < await page.until("window.played_s") < 5
    await page.evaluate("document.querySelector('[type=search]').value = ''; window.played_s = 0")
    await page.type("[type=search]", "<OF>")
    await page.click("[aria-label='Hear Bob']")
    await page.until("window.played_s")
    await look_at(page, "transcript")

    await page.evaluate(
        """Object.assign(document.querySelector('[aria-label^="Talker 3 is"]'), { value: 2 }).onchange()"""
    )
    assert "Talker 3" not in await page.texts("#lines b")
    lines = len(await page.texts("#lines b"))
    await page.click("[aria-label='Erase Ada']")
    await page.until("document.querySelector('#talkers span').textContent === 'erased'")
    assert "1 s of their speech will go, and 2 s of other people's" in await page.evaluate("window.asked")
    await page.until(f"document.querySelectorAll('#lines b').length < {lines}")
    assert set(await page.texts("#lines b")) == {"Bob"}


def test_an_archivist_is_let_in_by_a_link_works_on_a_meeting_and_is_shut_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(Path(__file__).parents[2])  # where the child process finds the recogniser

    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), SECRET, **settings) as access, browser(tmp_path / "profile") as page:
            await page.open(link := await let_an_archivist_in(page, access.url))
            await page.until("document.querySelector('#notice')?.textContent.includes('sign out before')")
            await page.until("document.querySelector('nav button').checkVisibility()")
            await page.click("nav button")
            await page.until("!!document.querySelector('.login')")
            await page.open(link)
            await work_on_the_meeting(page)
            await page.open(f"{access.url}/people#token={token('owner', '*')}")
            await page.until("!!document.querySelector('main li button')")
            await page.evaluate(SPY)
            await page.click("[aria-label='Revoke Grace']")
            await page.until("document.querySelector('main ul').textContent === 'Nobody yet.'")
            await page.open(link)
            await page.until("document.querySelector('#notice')?.textContent.includes('revoked')")
            await page.open(f"{access.url}/meetings#token=junk")
            await page.until("document.querySelector('#notice')?.textContent.includes('stay signed in')")
            await page.until("document.body.dataset.roles?.includes('owner')")
            assert page.errors == []

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))


@pytest.mark.parametrize(
    ("order", "left"), [(["talkers", "1"], {"Bob", "Talker 3"}), ([], set())], ids=["erase", "delete"]
)
def test_what_a_colleague_erases_leaves_a_transcript_that_is_open(
    order: list[str], left: set[str], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(Path(__file__).parents[2])

    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), **settings) as access, browser(tmp_path / "profile") as page:
            await page.open(f"{access.url}/transcript#room=aspen&id=b0a2d")
            await page.until("document.querySelector('#lines li') && !document.querySelector('#progress').textContent")
            assert "Ada" in await page.texts("#lines b")
            await Client(access.url).request("DELETE", "rooms", "aspen", "meetings", "b0a2d", *order)
            await page.until("!/Ada/.test(document.body.innerText + document.querySelector('#talkers input')?.value)")
            assert set(await page.texts("#lines b")) <= left and page.errors == []

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))


def test_the_page_of_the_latest_meeting_deletes_the_one_that_it_shows(tmp_path: Path) -> None:
    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), **settings) as access, browser(tmp_path / "profile") as page:
            await page.open(f"{access.url}/transcript#room=aspen&id=latest")
            await page.until("document.querySelector('#name')?.textContent === 'Board'")
            owner, meetings = Client(access.url), ("rooms", "aspen", "meetings")
            await owner.request("POST", *meetings, body={"title": "Next", "retention_days": 1})
            await owner.request("POST", *meetings, "current", "close")
            await page.evaluate(SPY)
            await page.click("[data-do=delete]")
            await page.until("location.pathname === '/meetings'")
            assert [it["title"] for it in (await owner.request("GET", "meetings"))["meetings"]] == ["Next"]

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))
