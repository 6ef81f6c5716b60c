"""What clients of one proxy go through while a lab's gateways fail.

    micmesh run scenarios/one-failure.toml --proxies-on 0,0 --port 8700 --out runs/a &
    python -m benchmarks.listeners http://127.0.0.1:8700

Each is written from docs/reference/live-api.md. `stays` keeps its connection for as long as it can, and `hops` leaves
every 1 to 6 s, for up to 2 s. For each it prints how often it was cut off, frames out of turn, late frames and its
longest silences. It must run on the lab's machine, whose clock it uses.
"""

import argparse
import asyncio
import json
import time
from contextlib import suppress
from random import Random
from typing import Any

import aiohttp

_DEADLINE_S, _SILENCE_S, _GONE_S = 0.25, 0.5, 30.0
_ABSENCES_S = 0, 0, 0.3, 2
_SETTLES_S = 3.5  # a stream's backfill is late by design


class Listener:
    """`says` is what it gives when it resumes: only `from`, `saved` and `epoch` too, or `since` as well."""

    def __init__(self, says: str, *, hops: Random | None = None, signal: str = "") -> None:
        self.name = f"{'hops' if hops else 'stays'} {says} {signal}"
        self._says, self._hops = says, hops
        self._fixed = {"signal": signal} if signal else {}
        self._next: dict[str, int] = {}
        self._next_saved: dict[str, int] = {}
        self._joined: dict[str, str] = {}
        self._settled_at: dict[str, float] = {}
        self._epoch = self.cuts = self.out_of_turn = self.late = self.frames = 0
        self._heard_at = 0.0
        self.silences: list[tuple[float, float]] = []  # when each began, and how long it was

    async def run(self, session: aiohttp.ClientSession, room: str) -> None:
        while not self._heard_at or time.time() < self._heard_at + _GONE_S:
            try:
                async with asyncio.timeout(self._hops.uniform(1, 6) if self._hops else None):
                    if await self._read(session, room):
                        return
                self.cuts += 1
            except aiohttp.ClientError:
                await asyncio.sleep(0.05)
            except TimeoutError:
                await asyncio.sleep(self._hops.choice(_ABSENCES_S) if self._hops else 0)

    async def _read(self, session: aiohttp.ClientSession, room: str) -> bool:
        at_once = aiohttp.ClientWSTimeout(ws_close=0.001)
        async with session.ws_connect(f"/v1/rooms/{room}/live", params=self._query(), timeout=at_once) as socket:
            async for message in socket:
                if isinstance(message.data, bytes | str):
                    self._take(json.loads(message.data.splitlines()[0]))
            return socket.close_code == aiohttp.WSCloseCode.OK

    def _query(self) -> dict[str, str]:
        if not (self._next or self._joined):
            return self._fixed | ({"since": "now"} if self._says == "since" else {})
        query = self._fixed | self._joined | {"from": ",".join(f"{name}:{seq}" for name, seq in self._next.items())}
        if self._says != "from":
            query["saved"] = ",".join(f"{name}:{seq}" for name, seq in self._next_saved.items())
            query["epoch"] = str(self._epoch)
        return query

    def _take(self, event: dict[str, Any]) -> None:
        match event["type"]:
            case "joined":
                self._joined = {"since": f"{event['at']:.6f}", "term": str(event["term"])}
            case "groups":
                self._epoch = event["epoch"]
            case "saved":
                self._next_saved[event["stream"]] = event["seq"] + 1
            case "gap":
                self._next[event["stream"]] = event["last"] + 1
            case "same_talker" if event["takeover"]:
                self._settled_at[event["stream"]] = 0.0
            case "frame" | "clear":
                self._take_frame(event["stream"], event["seq"], event["captured_at"])

    def _take_frame(self, stream: str, seq: int, captured_at: float) -> None:
        now = time.time()
        self.frames += 1
        self.out_of_turn += seq != self._next.get(stream, seq)
        self.late += now > captured_at + _DEADLINE_S and now > self._settled_at.setdefault(stream, now + _SETTLES_S)
        self._next[stream] = seq + 1
        self._next_saved.setdefault(stream, seq)
        if self._heard_at and now > self._heard_at + _SILENCE_S:
            self.silences.append((self._heard_at, now - self._heard_at))
        self._heard_at = now


async def _listen(url: str, room: str, hoppers: int) -> None:
    kinds, began_at = ("from", "saved", "since"), time.time()
    listeners = [*map(Listener, kinds), Listener("since", signal="clear")]
    listeners += [Listener(kind, hops=Random(f"{kind} {number}")) for kind in kinds for number in range(hoppers)]
    async with aiohttp.ClientSession(url) as session:
        with suppress(asyncio.CancelledError):
            await asyncio.gather(*(listener.run(session, room) for listener in listeners))
    for each in listeners:
        longest = sorted(sorted(each.silences, key=lambda silence: -silence[1])[:5])
        silences = ", ".join(f"{length_s:.1f} s at {at - began_at:.0f}" for at, length_s in longest)
        counts = f"frames {each.frames}, cut off {each.cuts}, out of turn {each.out_of_turn}, late {each.late}"
        print(f"{each.name:18} {counts}; silences: {silences or 'none'}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("--room", default="aspen")
    parser.add_argument("--hoppers", type=int, default=2, help="of each kind")
    arguments = parser.parse_args()
    asyncio.run(_listen(arguments.url, arguments.room, arguments.hoppers))


if __name__ == "__main__":
    main()
