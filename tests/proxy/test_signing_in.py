"""In Chromium: links are made once, lead where they say, and are revoked with due warning."""

import asyncio

import pytest
from playwright.async_api import expect

from micmesh.client import Client
from tests.gateway.scripted_room import ScriptedRoom, venue
from tests.proxy.chromium import answer, browser, enter, look_at, needs_chromium
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions
from tests.proxy.test_access import SECRET, token

pytestmark = needs_chromium


def test_a_double_click_or_enter_makes_one_link() -> None:
    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET) as access, browser() as page:
            await page.goto(f"{access.url}/people#token={token('owner', '*')}")
            await page.get_by_text("Nobody yet.").wait_for()
            for who, apart_ms in ("Ada", 0), ("Bob", 200):
                await page.locator("[name=who]").press_sequentially(who)
                await page.dblclick("text=Make a link", delay=apart_ms)
                await page.get_by_text(f"The link for {who}").wait_for()
            await enter(page, "[name=who]", "Cat\n")
            await page.locator("[aria-label='Revoke Cat']").first.wait_for()
            listed = (await Client(access.url, SECRET).request("GET", "tokens"))["tokens"]
            assert [it["sub"] for it in listed] == ["Ada", "Bob", "Cat"]

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("how", ["typed", "in a link"])
def test_a_token_that_was_cut_short_is_refused_and_a_good_link_then_works(how: str) -> None:
    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET) as access, browser() as page:
            good = token("owner", "*")
            if how == "typed":
                await page.goto(access.url)
                await enter(page, ".login input", f"{good[:20]}…")
            else:
                await page.goto(f"{access.url}/#token={good[:20]}…")
                await expect(page.get_by_role("button", name="Sign out")).to_be_visible()
            await expect(page.locator(".login [role=alert]")).to_contain_text("cut short")
            await look_at(page, "refused")
            await page.goto(f"{access.url}/#token={good}")
            await expect(page.locator(".meeting")).to_be_visible()

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("how", ["made on the page", "for every room", "by its token"])
@with_an_archive
def test_a_link_for_a_display_shows_captions_until_it_is_revoked(how: str, monkeypatch: pytest.MonkeyPatch) -> None:
    script_captions(monkeypatch, [("1", "good morning", True)])

    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET) as access, browser() as page:
            owner = Client(access.url, SECRET)
            if how == "made on the page":
                await page.goto(f"{access.url}/people#token={token('owner', '*')}")
                await page.get_by_text("Nobody yet.").wait_for()
                await page.select_option("[name=role]", "captions")
                await enter(page, "[name=who]", "Foyer")
                await page.get_by_text("The link for Foyer").wait_for()
                link = await page.input_value("[name=url]")
                await page.click("text=Sign out")
                await page.wait_for_selector(".login")
            else:
                room = "*" if how == "for every room" else "aspen"
                made = await owner.request("POST", "tokens", body={"who": "Foyer", "role": "captions", "room": room})
                link = made["url"] if room == "*" else f"{access.url}/#token={made['token']}"
            await page.goto(link)
            if how == "for every room":
                await enter(page, "[name=room]", "aspen")
            await expect(page.locator("#lines")).to_contain_text("good morning")
            await owner.request("DELETE", "tokens", (await owner.request("GET", "tokens"))["tokens"][0]["jti"])
            await expect(page.locator("#state")).to_contain_text("has been revoked")

    asyncio.run(story())


@pytest.mark.slow
def test_an_owner_is_warned_before_revoking_their_own_link() -> None:
    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET) as access, browser() as page:
            made = await Client(access.url, SECRET).request("POST", "tokens", body={"who": "Ada", "role": "owner"})
            await page.goto(f"{access.url}/people#token={made['token']}")
            await page.get_by_text("you · owner").wait_for()
            await enter(page, "[name=who]", "Bob")
            await page.click("[aria-label='Revoke Bob']")
            assert "yourself" not in await answer(page, "Cancel")
            await page.click("[aria-label='Revoke Ada']")
            warning = await answer(page, "Shut myself out")
            assert "go too: Bob" in warning and "shut out yourself" in warning
            await expect(page.locator(".login")).to_contain_text("revoked")

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("path", ["meetings", "transcript#room=aspen&id=latest"])
@with_an_archive
def test_a_revoked_colleagues_open_page_loses_its_titles(path: str) -> None:
    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET) as access, browser() as page:
            owner = Client(access.url, SECRET)
            made = await owner.request("POST", "tokens", body={"who": "Bob", "role": "archive"})
            await page.goto(made["url"])
            await page.wait_for_selector(".meeting")
            await page.goto(f"{access.url}/{path}")
            await expect(page.get_by_role("heading", name="Simulated meeting")).to_be_visible()
            await owner.request("DELETE", "tokens", made["id"])
            await expect(page.locator(".login")).to_contain_text("revoked")

    asyncio.run(story())
