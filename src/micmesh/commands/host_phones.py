"""What `micmesh host` does for phones: it shows their link, and puts its own cards behind the bridge with them."""

import argparse
import asyncio
import io
import sys
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress

import segno

from micmesh import vital
from micmesh.client import Client
from micmesh.commands.host_parts import say, succeeds
from micmesh.common import InputError
from micmesh.protocol.messages import MOST_CARD_DELAY_MS

DEVICE_PORT, OPERATOR_PORT = 8720, 8721
BRIDGE_URL = f"http://127.0.0.1:{OPERATOR_PORT}"
_LOOK_EVERY_S = 1.0
_CARDS_APART_S = 5.0
_WHITE_ON_BLACK, _PLAIN = "\x1b[97;40m", "\x1b[0m"


def add_insecure_phones(parser: argparse.ArgumentParser) -> None:
    # It lets phones in with no certificate, which is no gain that can be measured. It is off since whoever is on that
    # network could then read captions, or pose as the host and hear the phones. Turn it on for a network that is all
    # your own. See journal/bugs/WK39-phones-cannot-check-the-host.md.
    meaning = "let phones in with no --tls-cert; anybody on the network could then read captions and hear the phones"
    parser.add_argument("--insecure-phones", action="store_true", help=meaning)


def add_phone_delay(parser: argparse.ArgumentParser) -> None:
    # It makes phones' frames say when they were captured, and lets phones share groups with other machines' nodes. It
    # is off since no sound shows that delay. Give it if it has been measured. See journal/unproved-sound.md.
    parser.add_argument("--phone-delay-ms", type=int, metavar="N", help="how late the promptest phone's sound comes")


def phone_delay_ms(arguments: argparse.Namespace) -> int | None:
    delay_ms: int | None = arguments.phone_delay_ms
    if not 0 <= (delay_ms or 0) <= MOST_CARD_DELAY_MS:
        raise InputError(f"--phone-delay-ms must be from 0 to {MOST_CARD_DELAY_MS}")
    return delay_ms


class Phones:
    def __init__(self, room: str, secret: str) -> None:
        self._room, self._bridge = room, Client(BRIDGE_URL, secret)
        self._have_come, self._turn = asyncio.Event(), asyncio.Lock()

    async def watch(self) -> None:
        shown = ""
        while True:
            with suppress(InputError):
                answer = await self._bridge.request("GET", "rooms", self._room, "devices")
                if shown != answer["link"]["url"]:
                    say(invitation(answer["link"]))
                    shown = answer["link"]["url"]
                if any(it["node"] for it in answer["devices"]):
                    self._have_come.set()
            await asyncio.sleep(_LOOK_EVERY_S)

    @asynccontextmanager
    async def seat_for(self, name: str, number: int) -> AsyncIterator[str | None]:
        """A card's token, if phones have come and the bridge has room. Only there can it be in step with them."""
        token = None
        if self._have_come.is_set():
            with suppress(InputError):
                token = (await self._bridge.request("PUT", "cards", str(number), body={"name": name}))["token"]
        try:
            yield token
        finally:
            if token:
                with suppress(TimeoutError):
                    await vital.within(succeeds(self._bridge.request("DELETE", "cards", str(number))), 1)

    async def await_a_seat(self) -> None:
        """Cards move one at a time, so that a meeting is never without them all."""
        await self._have_come.wait()
        async with self._turn:
            while True:
                await asyncio.sleep(_CARDS_APART_S)
                with suppress(InputError):
                    answer = await self._bridge.request("GET", "rooms", self._room, "devices")
                    if sum(bool(it["node"]) for it in answer["devices"]) < answer["most"]:
                        return


def invitation(link: Mapping[str, str]) -> str:
    """With a QR code, if standard output can show one."""
    url = link["url"]
    if "notice" in link:
        return f"{link['notice']}\nA browser on the host itself can lend its microphone at {url}\n"
    segno.make_qr(url).terminal(drawn := io.StringIO(), compact=True, border=2)
    rows = drawn.getvalue().splitlines() if sys.stdout and (sys.stdout.encoding or "").lower() == "utf-8" else []
    code = [f"{_WHITE_ON_BLACK}{row}{_PLAIN}" for row in rows] if rows and sys.stdout.isatty() else rows
    return "\n".join(["To lend a phone's microphone to the room, scan or open this:", "", *code, url, ""])
