"""Just enough of the DevTools protocol to use a page in headless Chromium as a person would."""

import asyncio
import base64
import json
import os
import shutil
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from importlib.metadata import distribution
from pathlib import Path
from typing import Any

import aiohttp

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
_FLAGS = [
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-background-networking",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--allow-loopback-in-peer-connection",
    "--disable-features=WebRtcHideLocalIpsWithMdns",
    "--autoplay-policy=no-user-gesture-required",
    "--remote-debugging-port=0",
    "--window-size=1440,1000",
]
_PATIENCE_S = 90
_MOST_AIMS = 20
# Gives the element's middle, if it is there to be clicked. A page that is starved of time finds its status stale, and
# hides its controls, which may happen while the mouse is on its way. The page then gets no more of that click.
_AIM = """(e) => {
  const middle = (box = e.getBoundingClientRect()) => [box.x + box.width / 2, box.y + box.height / 2], at = middle();
  if (e.getAnimations().length || !e.contains(document.elementFromPoint(...at))) return false;
  const aim = (window.aim = {});
  const isHidden = () => e.isConnected && !e.getClientRects().length;
  const watch = (event) => {
    if (aim.isOver) return;
    aim.hasDodged ||= isHidden();
    if (aim.hasDodged) event.preventDefault(), event.stopImmediatePropagation();
    aim.isOver = event.type === "click";
  };
  for (const kind of ["mousedown", "mouseup", "click"]) addEventListener(kind, watch, true);
  e.addEventListener("blur", () => (aim.wasHidden ||= isHidden()));
  e.addEventListener("input", () => (aim.hasText = true));
  aim.lostTheText = () => !aim.hasText && (aim.wasHidden || isHidden());
  return at;
}"""
_AXE = "axe_core_python/axe.min.js"


class Browser:
    def __init__(self, socket: aiohttp.ClientWebSocketResponse[bool]) -> None:
        self.errors: list[object] = []  # exceptions that the page's scripts did not catch
        self._socket = socket

    async def call(self, method: str, **params: object) -> dict[str, Any]:
        await self._socket.send_json({"id": 1, "method": method, "params": params})
        while "id" not in (message := await self._socket.receive_json()):
            if message["method"] == "Runtime.exceptionThrown":
                self.errors.append(message["params"])
        return dict(message.get("result", {}))

    async def open(self, url: str) -> None:
        await self.call("Runtime.enable")
        await self.call("Page.navigate", url=url)

    async def evaluate(self, script: str) -> Any:
        answer = await self.call("Runtime.evaluate", expression=script, returnByValue=True, awaitPromise=True)
        return answer.get("result", {}).get("value")

    async def until(self, script: str) -> Any:
        for _ in range(10 * _PATIENCE_S):
            if value := await self.evaluate(script):
                return value
            await asyncio.sleep(0.1)
        await self.shoot("failure")
        raise AssertionError(f"never true: {script}; errors: {self.errors}")

    async def resize(self, width: int, height: int) -> None:
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 600}
        await self.call("Emulation.setDeviceMetricsOverride", **metrics)

    async def shoot(self, name: str) -> None:
        """For a person to look at, if MICMESH_SCREENSHOTS names a folder."""
        if folder := os.environ.get("MICMESH_SCREENSHOTS"):
            picture = (await self.call("Page.captureScreenshot"))["data"]
            Path(folder, f"{name}-{await self.evaluate('innerWidth')}.png").write_bytes(base64.b64decode(picture))

    async def accessibility_faults(self) -> Any:
        """What axe finds, by rule."""
        await self.evaluate(Path(str(distribution("axe-core-python").locate_file(_AXE))).read_text())
        found = await self.evaluate(
            "axe.run().then((it) => it.violations.map((rule) => [rule.id, rule.nodes[0].html]))"
        )
        return dict(found)

    async def texts(self, selector: str) -> Any:
        return await self.evaluate(f"[...document.querySelectorAll({json.dumps(selector)})].map((e) => e.textContent)")

    async def click(self, selector: str) -> None:
        """With the mouse, once the element is what lies under it. It aims again only if the element was hidden."""
        for _ in range(_MOST_AIMS):
            x, y = await self.until(f"({_AIM})(document.querySelector({json.dumps(selector)}))")
            for kind in ("mousePressed", "mouseReleased"):
                await self.call("Input.dispatchMouseEvent", type=kind, x=x, y=y, button="left", clickCount=1)
            if not await self.evaluate("window.aim && (aim.isOver = true) && aim.hasDodged"):
                return
        raise AssertionError(f"never still: {selector}")

    async def type(self, selector: str, text: str) -> None:
        """And then presses Enter. It begins again only if the field was hidden before it got the text."""
        for _ in range(_MOST_AIMS):
            await self.click(selector)
            await self.call("Input.insertText", text=text)
            if not await self.evaluate("window.aim?.lostTheText()"):
                break
        await self.call("Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r", windowsVirtualKeyCode=13)


@asynccontextmanager
async def browser(profile: Path) -> AsyncIterator[Browser]:
    assert CHROMIUM
    process = await asyncio.create_subprocess_exec(
        CHROMIUM, *_FLAGS, f"--user-data-dir={profile}", "about:blank",
        stderr=asyncio.subprocess.DEVNULL, start_new_session=True,
    )  # fmt: skip
    try:
        announcement = profile / "DevToolsActivePort"
        while not (announcement.exists() and announcement.read_text()):
            assert process.returncode is None, "Chromium did not start"
            await asyncio.sleep(0.05)
        async with aiohttp.ClientSession() as session:
            tab = await (await session.put(f"http://127.0.0.1:{announcement.read_text().split()[0]}/json/new")).json()
            async with session.ws_connect(tab["webSocketDebuggerUrl"], max_msg_size=0) as socket:
                yield Browser(socket)
    finally:
        if process.returncode is None:
            os.killpg(process.pid, signal.SIGKILL)
        await process.wait()


async def look_at(page: Browser, name: str) -> None:
    """On a phone and at a desk, the page fits its width and axe finds nothing."""
    for width, height in ((390, 844), (1440, 1000)):
        await page.resize(width, height)
        await page.shoot(name)
        assert await page.evaluate("document.documentElement.scrollWidth") <= width, name
        assert await page.accessibility_faults() == {}, name
