"""In Chromium: a whole meeting, from signing in to deleting it, with no mouse and no script."""

import asyncio
import subprocess
import time
from pathlib import Path
from zipfile import ZipFile

import pytest
from playwright.async_api import Page, expect

from micmesh import vital
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.client import Client
from tests.archive.test_archivist import store
from tests.gateway.scripted_room import ScriptedRoom, free_access, venue
from tests.proxy.chromium import browser, needs_chromium, texts, until
from tests.proxy.test_access import SECRET, token
from tests.proxy.test_pages_under_faults import talk

pytestmark = [needs_chromium, pytest.mark.slow]

_MOST_TABS = 80


async def tab_to(page: Page, selector: str) -> None:
    """Waits until the control is shown, and presses Tab until it has the focus."""
    await (target := page.locator(selector).first).wait_for()
    for _ in range(_MOST_TABS):
        if await target.evaluate("(it) => it === document.activeElement"):
            return
        await page.keyboard.press("Tab")
    raise AssertionError(f"Tab does not reach {selector}")


async def press(page: Page, selector: str, text: str = "") -> None:
    await tab_to(page, selector)
    await page.keyboard.type(f"{text}\n")


async def confirm(page: Page) -> None:
    await press(page, ".question [value=yes]")


async def run_it(page: Page, room: ScriptedRoom) -> None:
    state = page.locator(".meeting .state")
    await press(page, ".login input", token("staff", "*"))
    await tab_to(page, "[name=title]")
    await page.keyboard.type("Board, May")
    await press(page, "[name=days]", "30")
    await expect(state).to_have_text("Listening")

    await press(page, "[data-do=mute]")
    await expect(state).to_have_text("Muted")
    await press(page, "[data-do=unmute]:enabled")
    await expect(state).to_have_text("Listening")
    await press(page, "[data-do=invite]")
    await expect(page.locator("dialog .code")).to_be_visible()
    code = await page.inner_text("dialog .code")
    await press(page, "[data-do=new-code]")
    await confirm(page)
    await expect(page.locator("dialog .code")).not_to_have_text(code)
    await page.keyboard.press("Escape")

    await asyncio.sleep(1)  # a frame is dated a moment before it is made, and must not lie in the mute
    for stream in "123":
        room.begin(stream)
    await press(page, "[aria-label=node-2]")
    await expect(page.locator(".node-facts")).to_contain_text("node-2")
    await press(page, ".lane input[placeholder='Talker 1']", "Seán Ó Sé")
    await press(page, ".lane input[placeholder='Talker 2']", "Bob")
    await tab_to(page, "[data-hear=clean]")
    await page.keyboard.press("Space")
    await expect(page.locator("[data-hear=clean][aria-pressed=true]")).to_have_count(1)
    while room._next_seq["3"] < 48:
        await asyncio.sleep(0.1)
    for stream in "123":
        room.end(stream)
    await press(page, "[data-do=close]")
    await confirm(page)
    await expect(state).to_have_text("Not listening")


async def archive_it(page: Page) -> None:
    await press(page, "nav [href='/meetings']")
    await press(page, "[type=search]", "board sean")
    await press(page, "a.card")
    await until(page, "document.querySelector('#lines li') && !document.querySelector('#progress').textContent")
    await press(page, "[aria-label='Name of talker 3']", "Grace")
    await press(page, "[aria-label='Merge Grace']")
    await tab_to(page, ".question select")
    await page.keyboard.type("Bob")
    await confirm(page)
    await expect(page.locator("#talkers li")).to_have_count(2)

    await press(page, "[type=search]", "sound")
    await press(page, "#lines li:not([hidden]) button")
    await expect(page.locator("#lines [aria-pressed=true]")).to_have_count(1)
    async with page.expect_download() as download:
        await press(page, "[data-do=export]")
    with ZipFile(await (await download.value).path()) as export:
        tracks = {Path(it).stem for it in export.namelist() if "/talker-" in it}
        assert {Path(it).stem for it in export.namelist() if it.endswith(".wav")} == {"Seán Ó Sé", "Bob", "Mix"}
    assert tracks == {"talker-Seán_Ó_Sé", "talker-Bob"}

    await press(page, "[aria-label='Erase Bob']")
    await confirm(page)
    await until(page, "document.querySelector('#talkers').innerText.includes('erased')")
    assert await texts(page, "#talkers span") == ["", "erased"]
    await press(page, "[data-do=delete]")
    await confirm(page)
    await expect(page.get_by_text("No meeting was found.")).to_be_visible()
    await press(page, "nav button")
    await expect(page.locator(".login")).to_be_visible()


def test_a_whole_meeting_is_run_with_the_keyboard_alone(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(Path(__file__).parents[2])  # where the child process finds the recogniser
    address = ServerAddress("127.0.0.1", free_access().port)
    settings = {"archive_urls": [address.url], "recogniser": "tests.proxy.recognisers:Stopwatch", "lab_opens_at": None}

    async def story() -> None:
        room = ScriptedRoom(now=time.time())
        async with vital.alongside(talk(room)), venue(room, SECRET, **settings) as access, browser() as page:
            await page.goto(access.url)
            await run_it(page, room)
            (meeting,) = (await Client(access.url, SECRET).request("GET", "meetings"))["meetings"]
            assert (meeting["title"], meeting["retention_days"], meeting["state"]) == ("Board, May", 30, "closed")
            room.store()
            await asyncio.to_thread(store, address.url, "aspen", [*room.requests])
            await archive_it(page)

    with subprocess.Popen(server_command(address, tmp_path / "nats"), stderr=subprocess.DEVNULL) as server:
        try:
            asyncio.run(story())
        finally:
            server.kill()
