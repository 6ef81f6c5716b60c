"""A meeting's chair, who mutes the room and has talkers erased, whatever faults are striking just then."""

import asyncio
import json
import random
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

import aiohttp

from audit.clock import now
from audit.doubts import OF_A_VOICE
from audit.schedule import QUIET_END_S

_PATIENCE_S = 90  # then an order counts as given, though it is still refused
_POLL_S = 0.25
_FIRST_NAMELESS = 10_001  # of the talkers' numbers


@dataclass(frozen=True)
class Order:
    at_s: float
    do: str  # mute, unmute or erase
    is_of_a_remark: bool = False  # it erases a nameless one, if there is any


def draw_orders(index: int, duration_s: float, seed: int) -> list[Order]:
    """Every other room is muted three times, and has one talker erased, and every fourth a nameless remark too."""
    if index % 2 == 0:
        return []
    draw = random.Random(f"{seed} {index}")
    third_s = (duration_s - QUIET_END_S - 15) / 3
    orders = [Order(15 + draw.uniform(1, 3) * third_s, "erase")]
    for third in range(3):
        at_s = 15 + (third + draw.uniform(0, 0.7)) * third_s
        orders += [Order(at_s, "mute"), Order(at_s + draw.choice([0.02, 0.1, 0.2]) * third_s, "unmute")]
    orders += [Order(15 + draw.uniform(1, 3) * third_s, "erase", is_of_a_remark=True)] * (index % 4 == 3)
    return sorted(orders, key=lambda order: order.at_s)


def leaves_doubts(index: int, seed: int) -> bool:
    """Returns whether that room's chair settles no doubt, as half of those who give orders do."""
    return (index // 2 + seed) % 2 == 0


class Chair:
    """Writes down each order with its answer, and the meeting whenever it changes."""

    def __init__(self, url: str, session: aiohttp.ClientSession, log: TextIO, settles: bool) -> None:
        self._url, self._session, self._log = url, session, log
        self._settles = settles
        self._meeting: dict[str, Any] = {"talkers": {}}

    async def give(self, order: Order) -> None:
        """As a person would, it tries again if the proxy answers that it has done nothing. No mute may be refused."""
        refused = list[float]()
        while not await self._try(order, refused):
            refused.append(now())
            await asyncio.sleep(0.5)

    async def _try(self, order: Order, refused: list[float]) -> bool:
        talkers = self._meeting["talkers"]
        known = [it for it in talkers if (int(it) >= _FIRST_NAMELESS) == order.is_of_a_remark]
        if order.is_of_a_remark and not known:
            return True
        talker = max(known, key=int, default="1")  # the newest: an older talker may have no stream left
        method, path, body = {
            "mute": ("POST", "/mute", None),
            "unmute": ("POST", "/unmute", None),
            "erase": ("DELETE", f"/talkers/{talker}", None),
        }[order.do]
        streams = talkers.get(talker, {}).get("streams", [])
        line = {"type": order.do, "talker": talker, "path": path, "sent_at": now(), "streams": streams}
        named = {"streams": ",".join(streams)} if order.do == "erase" else {}
        async with self._session.request(method, self._url + path, json=body, params=named) as answer:
            is_patient = order.do != "mute" and now() < min(refused, default=now()) + _PATIENCE_S
            if is_patient and answer.status == 503 and not (await answer.json()).get("stands"):
                return False
            self._note(line | {"status": answer.status, "answer": await answer.json(), "refused_at": refused})
        return True

    async def settle(self) -> None:
        """Has the moments erased of which nobody can say whether the erased talker spoke in them."""
        if ids := [id for id, text in self._meeting.get("doubts", {}).items() if OF_A_VOICE in text]:
            with suppress(aiohttp.ClientError):
                async with self._session.post(f"{self._by_its_id()}/settle", json={"erase": True, "doubts": ids}):
                    pass

    def _by_its_id(self) -> str:
        """`current` needs the gateway, and a look that waited for a dead one would put the next order off."""
        return f"{self._url.rpartition('/')[0]}/{self._meeting.get('id', 'current')}"

    async def look(self) -> None:
        try:
            async with self._session.get(self._by_its_id()) as answer:
                if answer.ok and (meeting := await answer.json()) != self._meeting:
                    self._meeting = meeting
                    self._note({"type": "meeting", "answer": meeting, "settles": self._settles})
        except aiohttp.ClientError:
            pass  # the run is over

    def _note(self, line: dict[str, Any]) -> None:
        self._log.write(json.dumps(line | {"received_at": now()}) + "\n")


async def preside(port: int, room: str, orders: list[Order], leaves_doubts: bool, folder: Path) -> None:
    began_at = now()
    async with aiohttp.ClientSession() as session:
        with (folder / "chair.jsonl").open("w", buffering=1) as log:
            url = f"http://127.0.0.1:{port}/v1/rooms/{room}/meetings/current"
            chair = Chair(url, session, log, settles=not leaves_doubts)
            while True:
                await chair.look()
                if not leaves_doubts:
                    await chair.settle()
                if orders and now() - began_at > orders[0].at_s:
                    await chair.give(orders.pop(0))
                await asyncio.sleep(_POLL_S)
