"""The phone's page in Chromium, against the bridge's real servers."""

import asyncio

import numpy as np
import pytest

from micmesh.bridge.bridge import Status
from micmesh.phones import table, wire
from tests.phones.bench import RATE_HZ, asynchronous, bench, eventually
from tests.phones.browsers import browsers
from tests.proxy.chromium import look_at, needs_chromium, until

pytestmark = [needs_chromium, pytest.mark.slow]
TONE = 0.25 * np.sin(2 * np.pi * 1000 * np.arange(10 * RATE_HZ) / RATE_HZ)
SPY = "if (navigator.wakeLock) navigator.wakeLock.request = async (kind) => ((window.awake = kind), { release() {} });"
LIKE_SAFARI = """delete window.MediaStreamTrackProcessor;
WebSocket = class extends WebSocket { constructor(url) { super(url.replace("token", "refused")); } }"""


def reason_has(text):
    return f"document.querySelector('#reason').textContent.includes('{text}')"


@pytest.mark.parametrize("script", ["", LIKE_SAFARI], ids=["chromium", "like safari"])
@asynchronous
async def test_a_phone_sends_its_plain_sound_only_while_the_room_listens(tmp_path, script):
    async def position():
        count = len(sent)
        reports = await eventually(lambda: [it for it in sent[count:] if isinstance(it, wire.Report)][2:])
        return reports[-1].position

    def has_the_tone():
        return any(5000 < piece.std() < 6500 for piece in [*it.of(token).values()][-5:])

    async with bench(tmp_path) as it, browsers(tmp_path) as start:
        phone, sent = await start((await it.operate("GET"))["link"]["url"], SPY + script), []
        page = phone.page
        page.on("websocket", lambda socket: socket.on("framesent", lambda data: sent.append(wire.decode(data))))
        page.on("request", lambda it: sent.extend(map(wire.decode, wire.unbatched(it.post_data_buffer or b""))))
        await look_at(page, "phone-off")
        assert not await page.evaluate("window.stream") and not it.table.devices
        await phone.cue(TONE)
        await phone.press("Lend my microphone")
        await phone.shows("listening")
        token = await page.evaluate("localStorage.token")
        await eventually(has_the_tone)
        settings = await page.evaluate("stream.getTracks()[0].getSettings()")
        assert not any(settings[key] for key in ("echoCancellation", "noiseSuppression", "autoGainControl"))
        await until(page, "window.awake === 'screen' && Math.abs(document.querySelector('meter').value + 12) < 2")

        async with phone.frozen():
            it.is_listening = False
            await asyncio.sleep(1)
        await phone.shows("stopped")
        muted = range(await position(), await position())
        it.is_listening = True
        await it.hears(token)
        await position()
        assert muted and not [each.first for each in sent if isinstance(each, wire.Sound) and each.first in muted]

        await page.evaluate("(window.old = stream.getTracks()[0]).stop()")
        if script:  # a worklet goes on with zeros
            await page.evaluate("old.dispatchEvent(new Event('ended'))")
        await until(page, "stream.getTracks()[0].readyState === 'live'")
        await it.hears(token)

        it.status = lambda *_: Status("left_out", "It is <b>late</b>.", 400)
        await until(page, reason_has("It is <b>late</b>."))
        await look_at(page, "phone-on")
        await page.reload()
        await phone.shows("listening")
        (device,) = (await it.operate("GET"))["devices"]
        await it.operate("DELETE", device["id"])
        await phone.shows("off")
        assert await page.evaluate("stream.getTracks()[0].readyState") == "ended"
        await phone.press("Lend my microphone")
        await until(page, reason_has("scan its code again"))


@asynchronous
async def test_a_phone_that_cannot_join_says_why(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "_YIELDS_AFTER_S", 1000)
    async with bench(tmp_path) as it, browsers(tmp_path) as start:
        phone = await start((await it.operate("GET"))["link"]["url"], permissions=())
        await phone.press("Lend my microphone")
        await until(phone.page, reason_has("not allowed"))
        for _ in range(24):
            await it.scan()
        await phone.page.context.grant_permissions(["microphone"])
        await phone.press("Lend my microphone")
        await until(phone.page, reason_has("24 devices already"))
        assert await phone.page.evaluate("stream.getTracks()[0].readyState") == "ended"


@pytest.mark.parametrize("script", ["", LIKE_SAFARI], ids=["chromium", "like safari"])
@asynchronous
async def test_a_microphone_on_the_second_channel_is_heard(tmp_path, script):
    async with bench(tmp_path) as it, browsers(tmp_path) as start:
        phone = await start((await it.operate("GET"))["link"]["url"], script)
        await phone.cue(np.stack([0 * TONE, TONE], axis=1))
        await phone.press("Lend my microphone")
        await phone.shows("listening")
        token = await phone.page.evaluate("localStorage.token")
        await eventually(lambda: any(piece.std() > 2000 for piece in it.of(token).values()))


WITH_EARBUDS = """if (navigator.mediaDevices) {
Object.defineProperty(navigator, "maxTouchPoints", { value: %d });
const named = { ears: "My <b>AirPods</b>", own: "Микрофон iPhone" }, inner = navigator.mediaDevices.getUserMedia;
navigator.mediaDevices.enumerateDevices = async () =>
  Object.entries(named).map(([deviceId, label]) => ({ kind: "audioinput", deviceId, label }));
navigator.mediaDevices.getUserMedia = async ({ audio: { deviceId, ...rest } }) => {
  const stream = await inner({ audio: rest }), label = named[deviceId?.exact ?? "ears"];
  Object.defineProperty(stream.getAudioTracks()[0], "label", { value: label });
  return stream;
}
}"""


@pytest.mark.parametrize(("touch_points", "name"), [(5, "Микрофон iPhone"), (0, "My <b>AirPods</b>")])
@asynchronous
async def test_the_page_prefers_its_own_microphone_and_names_the_one_in_use(tmp_path, touch_points, name):
    """A Mac has no touch screen, and the iPhone that it lists is not its own."""
    async with bench(tmp_path) as it, browsers(tmp_path) as start:
        phone = await start((await it.operate("GET"))["link"]["url"], WITH_EARBUDS % touch_points)
        await phone.press("Lend my microphone")
        await phone.shows("listening")
        assert await phone.page.locator("#microphone").inner_text() == f"Microphone: {name}"
