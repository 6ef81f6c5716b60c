"""In Chromium: an operator's day on a room's page, with real keys and double clicks."""

import asyncio
import re
import sys

import pytest
from playwright.async_api import expect

from micmesh.proxy import programs
from tests.proxy.chromium import answer, enter, look_at, needs_chromium, texts, until
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions
from tests.proxy.test_attendee import CURRENT
from tests.proxy.test_pages_under_faults import LINES, SHOWN, STATE, Site, site

pytestmark = needs_chromium


@pytest.fixture(autouse=True)
def one_caption(monkeypatch: pytest.MonkeyPatch) -> None:
    script_captions(monkeypatch, [("1", "good morning", True)])


async def until_named(it: Site, name: str) -> None:
    async with asyncio.timeout(60):
        while (await it.owner.request("GET", *CURRENT[:-1], "latest"))["talkers"]["1"].get("name") != name:
            await asyncio.sleep(0.1)


@pytest.mark.slow
@pytest.mark.parametrize("mishap", ["a talker comes", "the stream ends", "the meeting ends", "the network goes"])
def test_no_redraw_takes_a_name_that_is_being_typed(mishap: str) -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.page.click(".lane input[placeholder='Talker 1']")
            await it.page.keyboard.type("Ada ")
            if mishap == "a talker comes":
                it.room.begin("3")
                await expect(it.page.locator(".lane")).to_have_count(3)
            elif mishap == "the network goes":
                it.to_proxy.cut()
                await until(it.page, f"{SHOWN}.includes('does not answer')")
            else:
                it.room.end("1") if mishap == "the stream ends" else await it.owner.request("POST", *CURRENT, "close")
                await expect(it.page.locator(".lane.over")).to_have_count(1)
            await it.page.keyboard.type("Byron\n")
            if mishap == "the network goes":
                await expect(it.page.locator("#notice")).to_contain_text("not saved yet")
                it.to_proxy.mend()
            await until_named(it, "Ada Byron")

    asyncio.run(story())


@pytest.mark.slow
def test_escape_takes_back_a_name_and_leaving_its_field_saves_one() -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.page.click(field := ".lane input[placeholder='Talker 1']")
            await it.page.keyboard.type("Eve")
            await it.page.keyboard.press("Escape")
            await it.page.keyboard.type("Ada")
            await it.page.keyboard.press("Tab")
            await until_named(it, "Ada")
            await it.owner.request("PATCH", *CURRENT, "talkers", "1", body={"name": "Grace"})
            await expect(it.page.locator(field)).to_have_value("Grace")

    asyncio.run(story())


def test_a_click_counts_though_the_status_goes_stale_between_its_press_and_its_release() -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.page.hover("[aria-label=node-2]")
            await it.page.mouse.down()
            it.to_proxy.cut()
            await until(it.page, f"{SHOWN}.includes('does not answer')")
            await it.page.mouse.up()
            await expect(it.page.locator(".nodes")).to_be_hidden()
            assert (await texts(it.page, ".node-facts"))[0].startswith("node-2")

    asyncio.run(story())


@pytest.mark.slow
def test_lanes_keep_their_order_at_a_reload_and_go_with_their_meeting() -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            it.room.begin("4")
            await expect(it.page.locator("[placeholder='Talker 3']")).to_be_visible()
            it.room.begin("3")  # the plan has it before 4
            order = "[...document.querySelectorAll('.lane input')].map((it) => it.placeholder.slice(-1)).join('')"
            await until(it.page, f"{order} === '1234'")
            await it.page.reload()
            assert await until(it.page, order) == "1234"
            await it.page.click("[data-do=close]")
            await answer(it.page, "End")
            await until(it.page, f"{STATE} === 'Not listening' && !{order}")

    asyncio.run(story())


@pytest.mark.slow
def test_a_meeting_opens_once_and_only_with_a_title_and_some_days() -> None:
    async def story() -> None:
        async with site() as it:
            await it.owner.request("POST", *CURRENT, "close")
            await it.page.goto(it.to_proxy.url)
            posts = list[str]()
            it.page.on("request", lambda request: posts.extend([request.url] * (request.method == "POST")))
            objection = "document.activeElement.validationMessage"
            await enter(it.page, "[name=title]", "  ")
            assert await until(it.page, objection) == "Give the meeting a title."
            await it.page.keyboard.type("Board")
            await it.page.keyboard.press("Tab")
            await it.page.keyboard.type("0\n")
            assert re.search("erase the meeting.*for good.*keep nothing", await until(it.page, objection))
            await it.page.keyboard.press("Home")
            await it.page.keyboard.type("3")
            await it.page.dblclick("text=Open a meeting", delay=400)  # by then End lies under the mouse
            await until(it.page, f"{STATE} === 'Listening'")
            assert len(posts) == 1 and not await it.page.locator(".question, #notice:visible").count()
            assert (await it.owner.request("GET", *CURRENT))["retention_days"] == 30

    asyncio.run(story())


@pytest.mark.slow
def test_the_operator_is_told_when_the_recogniser_dies(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(programs, "MICMESH", [sys.executable, "-c", "raise SystemExit(1)"])

    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await expect(it.page.locator("#troubles")).to_contain_text("captions have stopped")

    asyncio.run(story())


@pytest.mark.slow
def test_a_node_that_is_off_is_marked_beside_the_mute_and_unmarked_in_the_list() -> None:
    async def story() -> None:
        async with site() as it:
            it.room.deaf_nodes = {4}
            await it.open_the_room()
            await it.page.click("[data-do=mute]")
            await it.page.get_by_role("button", name="Mark node-4 as off").wait_for()
            assert await it.page.evaluate(STATE) == "Muted on 5 of 6. No answer from node-4"
            await look_at(it.page, "unconfirmed")
            await it.page.click("text=Mark node-4 as off")
            await look_at(it.page, "question")
            assert "Have you seen that node-4 is switched off?" in await answer(it.page, "Mark as off")
            await until(it.page, f"{STATE} === 'Muted, with 1 marked as off' && {SHOWN}.includes('all is well')")
            await it.page.click("nav [href='/fleet']")
            await it.page.click("[aria-label='Unmark node-4']")
            await expect(it.page.locator("#members .state").first).to_have_text("not heard")
            await it.page.click("nav [href='/meetings']")
            assert "muted" not in (await it.page.inner_text("a.card")).lower()
            await it.page.click("nav [href='/']")
            await until(it.page, f"{STATE}?.startsWith('Muted on 5 of 6')")

    asyncio.run(story())


@pytest.mark.slow
def test_a_status_from_before_an_unmute_does_not_say_muted_after_it() -> None:
    holding = """window.unheld = fetch; window.held = []; window.states = [];
    window.fetch = async (url, options) => {
      const answer = await unheld(url, options);
      if (url.endsWith("/rooms") && !held.length) await new Promise((resolve) => held.push(resolve));
      if (url.endsWith("/unmute")) setTimeout(held[0], 100);
      return answer;
    };
    const state = document.querySelector(".state");
    new MutationObserver(() => states.push(state.textContent)).observe(state, { childList: true })"""

    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.page.click("[data-do=mute]")
            await until(it.page, f"{STATE} === 'Muted'")
            await it.page.evaluate(holding)
            await until(it.page, "held.length")
            await it.page.click("[data-do=unmute]")
            await asyncio.sleep(1)
            assert "Muted" not in await until(it.page, f"{STATE} === 'Listening' && states")

    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_an_open_qr_code_follows_a_colleagues_new_one_and_goes_with_its_meeting() -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.page.click("[data-do=invite]")
            await expect(code := it.page.locator("dialog .code")).to_be_visible()
            new = await it.owner.request("POST", *CURRENT, "invitation")
            await expect(code).to_have_text(new["code"])
            assert await it.page.get_attribute("dialog img", "src") == new["qr"]
            await it.owner.request("POST", *CURRENT, "close")
            await expect(code).to_be_hidden()

    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_a_phone_takes_a_new_code_and_keeps_its_lines(monkeypatch: pytest.MonkeyPatch) -> None:
    """It has more than the 200 lines that a new reader is sent."""
    script_captions(monkeypatch, [("1", f"line {n}", True) for n in range(230)])

    async def story() -> None:
        async with site() as it, it.on_a_phone():
            await it.page.set_viewport_size({"width": 390, "height": 844})
            before = await until(it.page, f"{LINES}.length === 230 && {LINES}")
            new = await it.owner.request("POST", *CURRENT, "invitation")
            await expect(it.page.locator("[name=code]")).to_be_in_viewport()
            await look_at(it.page, "new-code")
            await enter(it.page, "[name=code]", new["code"])
            await until(it.page, f"!{STATE}")
            assert await it.page.evaluate(LINES) == before and await it.page.is_hidden("[name=code]")

    asyncio.run(story())


@pytest.mark.slow
def test_a_long_title_leaves_a_phone_its_screen() -> None:
    async def story() -> None:
        async with site() as it:
            await it.owner.request("POST", *CURRENT, "close")
            await it.owner.request("POST", *CURRENT[:-1], body={"title": "Long words " * 18, "retention_days": 1})
            await it.page.set_viewport_size({"width": 360, "height": 640})
            await it.page.goto((await it.owner.request("GET", *CURRENT, "invitation"))["url"])
            await expect(it.page.locator("h1")).to_contain_text("Long words")
            assert await it.page.evaluate("document.querySelector('main').clientHeight") > 480

    asyncio.run(story())
