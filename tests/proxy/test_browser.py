"""The tests' own mouse and keyboard, on a page that hides its controls as the staff's does when its status is stale."""

import asyncio
from pathlib import Path
from typing import Any

import pytest

from tests.proxy.browser import CHROMIUM, browser

pytestmark = pytest.mark.skipif(not CHROMIUM, reason="Chromium is not installed")

_PAGE = """document.body.innerHTML = "<input>"; window.field = document.querySelector("input"); window.seen = [];
document.onclick = document.onchange = (event) => seen.push(`${event.type} ${event.target.value}`);
window.hide = () => { field.hidden = true; field.blur(); setTimeout(() => (field.hidden = false), 1000); }"""


def seen_after(profile: Path, kind: str, mishap: str, text: str = "") -> Any:
    """The mishap comes with the first event of that kind."""

    async def story() -> Any:
        async with browser(profile) as page:
            await page.evaluate(f"{_PAGE}; field.addEventListener('{kind}', () => {mishap}, {{ once: true }})")
            await (page.type("input", text) if text else page.click("input"))
            return await page.evaluate("seen")

    return asyncio.run(story())


def test_a_control_that_is_hidden_under_the_mouse_is_clicked_once_when_it_is_back(tmp_path: Path) -> None:
    assert seen_after(tmp_path, "mousedown", "hide()") == ["click "]


def test_a_field_that_is_hidden_after_its_click_is_typed_into_once_when_it_is_back(tmp_path: Path) -> None:
    assert seen_after(tmp_path, "click", "hide()", "Ada").count("change Ada") == 1


def test_a_click_that_a_page_loses_by_replacing_its_control_stays_lost(tmp_path: Path) -> None:
    assert "click " not in seen_after(tmp_path, "mousedown", "field.replaceWith(field.cloneNode())")


def test_a_click_that_a_page_loses_by_moving_its_control_stays_lost(tmp_path: Path) -> None:
    assert "click " not in seen_after(tmp_path, "mousedown", "(field.style.marginTop = '300px')")
