"""A device that posts its messages is served as well as one that has a WebSocket."""

import pytest

from micmesh.phones import device_api, wire
from tests.phones.bench import RATE_HZ, asynchronous, bench
from tests.phones.browsers import browsers
from tests.proxy.chromium import needs_chromium

# Gives the bytes that leave before any answer has come, of 0.3 s of sound at 48 kHz.
IN_FLIGHT = """async () => {
  const { PostedSocket } = await import("/page/phone-posts.js");
  let bytes = 0;
  window.fetch = (_, { body }) => new Promise(() => (bytes += body.length));
  const socket = new PostedSocket("wss://127.0.0.1/v1/sound");
  for (let count = 0; count < 30; count++) socket.send(new ArrayBuffer(977));
  for (let count = 0; count < 20; count++) await new Promise((due) => setTimeout(due, 20));
  return bytes;
}"""


@needs_chromium
@pytest.mark.slow
@asynchronous
async def test_posts_keep_up_with_the_sound_over_a_round_trip_of_300_ms(tmp_path):
    async with bench(tmp_path) as it, browsers(tmp_path) as start:
        phone = await start((await it.operate("GET"))["link"]["url"])
        assert await phone.page.evaluate(IN_FLIGHT) >= 30 * 977


@asynchronous
async def test_a_second_run_waits_while_the_first_is_posting(tmp_path, monkeypatch):
    async def report(run, challenge=0):
        body = wire.batched([wire.Report(run, RATE_HZ, round(now_s * RATE_HZ), challenge)])
        async with it.http.post(f"/v1/sound?token={token}", data=body) as answer:
            return [*map(wire.decode, wire.unbatched(await answer.read()))][-1].challenge

    async with bench(tmp_path) as it:
        token, now_s = (await it.scan())["token"], device_api.host_s()
        monkeypatch.setattr(device_api, "host_s", lambda: now_s)
        for run in [1] * 10 + [2]:
            now_s += 0.2
            await report(run, await report(run))
        assert it.table.holder_of(token).receiver.run == 1
