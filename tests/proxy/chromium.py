"""The system's Chromium under Playwright, and what the pages' tests do with it again and again."""

import asyncio
import os
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from importlib.metadata import distribution
from pathlib import Path
from typing import Any

import pytest
from playwright.async_api import Error, Page, async_playwright, expect

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
needs_chromium = pytest.mark.skipif(not CHROMIUM, reason="Chromium is not installed")

_FLAGS = [
    "--disable-gpu",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--allow-loopback-in-peer-connection",
    "--disable-features=WebRtcHideLocalIpsWithMdns",
    "--autoplay-policy=no-user-gesture-required",
]
_PATIENCE_S = 90
_AXE = "axe_core_python/axe.min.js"

expect.set_options(timeout=1000 * _PATIENCE_S)


@asynccontextmanager
async def browser() -> AsyncIterator[Page]:
    """A tab in a new profile. The test fails if a page's script leaves an exception uncaught."""
    async with async_playwright() as playwright:
        chromium = await playwright.chromium.launch(executable_path=CHROMIUM, args=_FLAGS)
        context, errors = await chromium.new_context(viewport={"width": 1440, "height": 1000}), list[Error]()
        context.set_default_timeout(1000 * _PATIENCE_S)
        context.on("weberror", lambda it: errors.append(it.error))
        try:
            yield await context.new_page()
        finally:
            await chromium.close()
            assert not errors, [it.stack for it in errors]


async def until(page: Page, script: str) -> Any:
    """Its first true value. Playwright's `wait_for_function` needs `eval`, which the pages' policy forbids."""
    last: object = None
    for _ in range(10 * _PATIENCE_S):
        try:
            if last := await page.evaluate(script):
                return last
        except Error as error:  # as while another page is loading
            last = error
        await asyncio.sleep(0.1)
    await shoot(page, "failure")
    raise AssertionError(f"never true: {script}; at last it gave {last!r}")


async def texts(page: Page, selector: str) -> list[str]:
    return await page.locator(selector).all_text_contents()


async def enter(page: Page, selector: str, text: str) -> None:
    """Clicks a field, presses each key of the text, and then Enter."""
    await page.click(selector)
    await page.keyboard.type(f"{text}\n")


async def answer(page: Page, button: str) -> str:
    """Presses that button of the question that the page is asking, and gives the question."""
    question = await page.inner_text(".question")
    await page.locator(".question").get_by_role("button", name=button, exact=True).click()
    return question


async def shoot(page: Page, name: str) -> None:
    """For a person to look at, if MICMESH_SCREENSHOTS names a folder."""
    if folder := os.environ.get("MICMESH_SCREENSHOTS"):
        await page.screenshot(path=Path(folder, f"{name}-{await page.evaluate('innerWidth')}.png"), caret="initial")


async def accessibility_faults(page: Page) -> dict[str, str]:
    """What axe finds, by rule."""
    await page.evaluate(Path(str(distribution("axe-core-python").locate_file(_AXE))).read_text() + "; null")
    return dict(await page.evaluate("axe.run().then((it) => it.violations.map((one) => [one.id, one.nodes[0].html]))"))


async def look_at(page: Page, name: str) -> None:
    """On a phone and at a desk, the page fits its width and axe finds nothing."""
    for width, height in ((390, 844), (1440, 1000)):
        await page.set_viewport_size({"width": width, "height": height})
        await shoot(page, name)
        assert await page.evaluate("document.documentElement.scrollWidth") <= width, name
        assert await accessibility_faults(page) == {}, name
