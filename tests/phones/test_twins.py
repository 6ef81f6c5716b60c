"""The phone's page and the C client send the very messages that `Sender` does, through outages, mutes and stalls."""

import ctypes
import json
import subprocess
from pathlib import Path
from random import Random

import pytest

from micmesh.phones.receiver import Receiver
from micmesh.phones.sender import Sender
from micmesh.phones.wire import Token, decode, encode
from tests.phones.bench import asynchronous, bench, c_client
from tests.phones.browsers import browsers
from tests.phones.test_protocol import BLOCK, RATE_HZ, Pair
from tests.proxy.chromium import needs_chromium

IN_THE_PAGE = """async ([steps, rate, block]) => {
  const { Sender } = await import("/page/phone-sender.js"), sent = [];
  crypto.getRandomValues = () => [7n];
  const sender = new Sender(rate, (it) => sent.push([it.byteLength, ...new Uint8Array(it.slice(0, 33))]));
  for (const it of JSON.parse(steps)) {
    it.length ? sender.receive(Uint8Array.from(it).buffer) : sender.capture(new Float32Array(block), 0, it / 1000);
  }
  return JSON.stringify(sent);
}"""
IN_C = """#define MICMESH_NO_MAIN
#include "device.c"
Device *make(uint32_t rate_hz, void (*send)(const uint8_t *, size_t)) {
    static int16_t ring[1 << 20];
    static Device it;
    it = (Device){.rate_hz = rate_hz, .ring = ring, .ring_samples = 120 * rate_hz, .send = send};
    device_begin(&it);
    it.run = 7;
    return &it;
}"""


def brief(message):
    return [len(data := encode(message)), *data[:33]]


class Recorded(Sender):
    """Its steps are times of capture in ms, and messages. No time falls on a limit, which C would round otherwise."""

    def __init__(self):
        super().__init__(7, RATE_HZ)
        self.steps, self.sent = [], []
        pair, random = Pair(delays=(1, 1, 2, 30), replays=0.05), Random(0)
        pair.sender, pair.tick, pair.captured = self, 100, 100
        for _ in range(40):
            pair.loss = random.choice([0, 0, 0.1, 1])
            if random.random() < 0.15:
                pair.receiver = Receiver(Random(random.random()))
            pair.play(random.choice([60, 200, 400]), random.random() < 0.7, random.random() < 0.1)
            if random.random() < 0.2:  # a stall that loses all but a few samples
                pair.play(random.choice([40, 300]), pair.since_s is not None, is_frozen=True)
                pair.captured = pair.tick - random.choice([0, 15])
        assert sum(it[1] == ord("S") for it in self.sent) > 500

    def capture(self, pcm, now_s):
        self.steps.append(now_ms := 11 * round(100 * now_s))
        return self._noted(super().capture(bytes(len(pcm)), now_ms / 1000))

    def receive(self, message):
        self.steps.append([*encode(message)])
        return self._noted(super().receive(message))

    def _noted(self, messages):
        self.sent += map(brief, messages)
        return messages


@needs_chromium
@pytest.mark.slow
@asynchronous
async def test_the_page(tmp_path):
    python = Recorded()
    async with bench(tmp_path) as it, browsers(tmp_path) as start:
        phone = await start((await it.operate("GET"))["link"]["url"])
        sent = await phone.page.evaluate(IN_THE_PAGE, [json.dumps(python.steps), RATE_HZ, BLOCK])
    assert json.loads(sent) == python.sent


def test_the_c_client(tmp_path):
    @ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_size_t)
    def send(datagram, size):
        sent.append(brief(token.open(ctypes.string_at(datagram, size))))

    c_client()
    words = ["cc", "-shared", "-fPIC", "-I", Path(__file__).parents[2] / "deploy", "-xc", "-", "-lsodium"]
    subprocess.run([*words, "-o", tmp_path / "device.so"], input=IN_C.encode(), check=True)
    python, sent, token, c = Recorded(), [], Token(bytes(40)), ctypes.CDLL(tmp_path / "device.so")
    c.make.restype, size = ctypes.c_void_p, ctypes.c_size_t
    device = ctypes.c_void_p(c.make(RATE_HZ, send))
    for step in python.steps:
        if isinstance(step, int):
            c.device_capture(device, bytes(2 * BLOCK), size(BLOCK), ctypes.c_uint64(step))
        else:
            c.device_receive(device, sealed := token.seal(decode(bytes(step)), bytes(12)), size(len(sealed)))
    assert sent == python.sent
