"""The nodes of `micmesh host`: one for each microphone, for as long as that is plugged in."""

import asyncio
import socket
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from pathlib import Path

import msgspec

from micmesh import vital
from micmesh.children import child
from micmesh.client import Client
from micmesh.commands.host_parts import RETRY_S, Parts, Work, say
from micmesh.commands.host_phones import DEVICE_PORT, Phones
from micmesh.common import InputError
from micmesh.devices import cards
from micmesh.devices.card_numbers import CardNumbers
from micmesh.devices.keys import RosterFile, read_identity
from micmesh.protocol.security.identity import fingerprint
from micmesh.protocol.security.roster import verified

_LOOK_EVERY_S = 1.0
_ASK_EVERY_S, _ANSWER_WITHIN_S = 4.0, 90.0  # PortAudio
_MOST_RETRY_S = 30.0
_ENDED_WITHIN_S = 7.0  # a node whose card has gone
_ROSTER_EVERY_S = 0.5


class Nodes:
    def __init__(
        self,
        parts: Parts,
        disk: Path,
        options: Sequence[str],
        gateway: str | None,
        owner: Callable[[], Client] | None,
        room: str,
        phones: Phones | None = None,
    ) -> None:
        """`gateway` is the fingerprint that new ones trust. With an `owner`, they are approved at once."""
        self._parts, self._disk, self._room = parts, disk, room
        self._options = [*options, *(["--trust", gateway] if gateway else [])]
        self._gateway, self._owner, self._phones = gateway, owner, phones
        self._machine = socket.gethostname().partition(".")[0][:30]
        self._numbers = CardNumbers(disk)
        self._running: dict[str, asyncio.Task[float]] = {}  # by place
        self._not_before_s: dict[str, float] = {}  # by place
        self._known: set[str] = set()  # the places of the last look
        self._new: set[str] = set()  # those of them that had no node
        self._ask_at_s = 0.0
        self._retry_s: dict[int, float] = {}
        self._problem = ""

    def named(self, devices: Sequence[str]) -> list[Work]:
        """A node for each of these, and for no other."""
        say(f"Sound inputs: {len(devices)}. The logs are in {self._parts.logs}.")
        places = [it + "+" * devices[:at].count(it) for at, it in enumerate(devices)]  # a shared input can come twice
        numbers = self._number([cards.Card(it, "a named input") for it in places], {*places})
        return [self._keep_running(number, device) for number, device in zip(numbers, devices, strict=True)]

    async def follow_the_cards(self) -> None:
        try:
            await self._look(is_first=True)
            while True:
                await asyncio.sleep(_LOOK_EVERY_S)
                try:
                    await self._look(is_first=False)
                except (InputError, OSError) as error:
                    self._complain(f"A new microphone is not used: {error}.")
        finally:
            await self._stop(*self._running)

    async def watch_the_rosters(self, gateway_key: Path) -> None:
        """Lets the stations use the network as soon as any roster here names a station of another machine."""
        harmless = {b""}
        while True:
            with suppress(InputError, OSError):
                keys = [gateway_key, *self._disk.glob("*/node.key")]  # of cards, and of phones
                new = {RosterFile(key).signed for key in keys} - harmless
                own = {read_identity(key).public_key for key in keys if new}
                for roster in filter(None, map(verified, new)):
                    if not own >= {roster.gateway, *roster.moved.values(), *(it.public_key for it in roster.members)}:
                        return self._parts.use_the_network()
                harmless |= new
            await asyncio.sleep(_ROSTER_EVERY_S)

    async def _look(self, is_first: bool) -> None:
        """Stops the nodes whose cards have gone, and starts one for each card that is free."""
        free = await self._free_cards()
        listed, now_s = set(cards.places().values()), time.monotonic()
        if free is None and not listed:
            return
        wanted = self._numbers.wanted(listed | {it.place for it in free or ()})
        for place in [place for place, task in self._running.items() if task.done()]:
            self._not_before_s[place] = self._running.pop(place).result()
        if listed:
            await self._stop(*(self._running.keys() - wanted))
        elif self._running:  # only its node's end then shows that a card was moved, and is not one more
            arrived = [it for it in wanted - self._known if not self._numbers.number_at(it)]
            self._not_before_s |= dict.fromkeys(arrived, now_s + _ENDED_WITHIN_S)
        self._known = wanted
        self._not_before_s = {it: at_s for it, at_s in self._not_before_s.items() if it in wanted and at_s > now_s}
        unused = wanted - self._running.keys() - self._not_before_s.keys()
        ready = [it for it in free or () if it.place in unused]
        if is_first:
            say(f"Sound inputs: {len(ready)}. More may be plugged in at any time. The logs are in {self._parts.logs}.")
            for place in sorted(listed - wanted):
                say(f"The input {place} is not used. To use it, name each input with --microphone.")
        self._start(ready, wanted | self._running.keys())
        if is_first and (busy := unused - self._running.keys()):
            say(f"Waiting for {', '.join(sorted(busy))}: another program has it, or you are not in the group audio.")

    async def _free_cards(self) -> list[cards.Card] | None:
        """None if PortAudio was not asked. It opens each card to list it, so it is left alone while nothing is new."""
        listed, now_s = cards.places().values(), time.monotonic()
        new = self._numbers.wanted(listed) - self._running.keys() - self._not_before_s.keys()
        was_new, self._new = self._new, new
        if (listed and not new) or (new <= was_new and now_s < self._ask_at_s):
            return None
        self._ask_at_s = now_s + _ASK_EVERY_S
        try:
            return await _ask_portaudio()
        except InputError as error:
            self._complain(f"Cannot look for microphones: {error}.")
            self._ask_at_s = now_s + _MOST_RETRY_S
            return None

    def _start(self, ready: Sequence[cards.Card], present: set[str]) -> None:
        for number, card in zip(self._number(ready, present), ready, strict=True):
            self._running[card.place] = asyncio.create_task(self._run(number, card.place))

    def _number(self, ready: Sequence[cards.Card], present: set[str]) -> list[int]:
        self._enrol(numbers := self._numbers.assign(ready, present))
        for number, card in zip(numbers, ready, strict=True):
            say(f"{self._machine}-{number} is {card.model}, at {card.place}.")
            if self._numbers.is_removed(number):
                say(f"{self._machine}-{number} was revoked, and is not heard until it is approved on the page Nodes.")
        return numbers

    async def _stop(self, *places: str) -> None:
        tasks = [self._running.pop(place) for place in places]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _complain(self, problem: str) -> None:
        if problem != self._problem:
            say(problem)
        self._problem = problem

    def _key(self, number: int) -> Path:
        return self._disk / f"node-{number}" / "node.key"

    def _enrol(self, numbers: Sequence[int]) -> None:
        """Makes the keys of those that are in no room yet."""
        new = [key for key in map(self._key, numbers) if not RosterFile(key).signed]
        if new and not self._gateway:
            raise InputError("new nodes would obey whoever answered first; give the --trust that the first host prints")
        for key in new:
            key.parent.mkdir(exist_ok=True)
        waiting = [fingerprint(read_identity(key).public_key) for key in new]
        if waiting and not self._owner:
            say(f"To approve this machine's nodes, paste this on the page Nodes: {' '.join(waiting)}")

    async def _keep_running(self, number: int, device: str) -> None:
        while True:
            await asyncio.sleep(await self._run(number, device) - time.monotonic())

    async def _run(self, number: int, device: str) -> float:
        """One life of a node. Returns when to start it again: later each time that it refuses its card."""
        name = f"{self._machine}-{number}"
        source = {"-": ["--stdin"], "default": []}.get(device, [f"--device={device}"])
        while (end := await self._use(name, number, source)) is None:
            say(f"{name} moves behind the bridge, to be in step with the phones.")
        has_refused, why = end
        say(f"{name} has stopped, and will be started again when its sound is there: {why}")
        self._retry_s[number] = (
            min(2 * self._retry_s.get(number, RETRY_S / 2), _MOST_RETRY_S) if has_refused else RETRY_S
        )
        return time.monotonic() + self._retry_s[number]

    async def _use(self, name: str, number: int, source: Sequence[str]) -> tuple[bool, str] | None:
        """As `Parts.run`, or None if it is time for the card to join the phones."""
        log, key, phones = f"node-{number}", self._key(number), self._phones
        async with phones.seat_for(name, number) if phones else nullcontext() as token:
            if token:
                return await self._parts.run(log, ["lend", DEVICE_PORT, *source], {"MICMESH_TOKEN": token})

        async def end_for_a_seat() -> None:
            if phones:
                await phones.await_a_seat()
                life.reschedule(0)

        with suppress(TimeoutError):
            async with asyncio.timeout(None) as life, vital.alongside(self._approve(name, key), end_for_a_seat()):
                return await self._parts.run(log, ["node", name, "--disk", key.parent, *self._options, *source], {})
        return None

    async def _approve(self, name: str, key: Path) -> None:
        while self._owner:
            with suppress(InputError, OSError):
                if not RosterFile(key).signed:
                    body = msgspec.to_builtins({"nodes": [{"name": name, "public_key": read_identity(key).public_key}]})
                    await self._owner().request("POST", "rooms", self._room, "fleet", body=body)
                return
            await asyncio.sleep(RETRY_S / 4)


def refuse_another_rooms_nodes(disk: Path, gateway: str | None) -> None:
    """A node obeys the gateway that it has, whichever it is told to trust. Some may have been moved on purpose."""
    obeyed = {
        fingerprint(roster.moved.get(fingerprint(read_identity(key).public_key), roster.gateway))
        for key in disk.glob("node-*/node.key")
        if (roster := verified(RosterFile(key).signed))
    }
    if gateway and obeyed and gateway not in obeyed:
        raise InputError(
            f"the microphones of {disk} obey the gateway {min(obeyed)}, and would record for its room; "
            "give another --disk"
        )


async def _ask_portaudio() -> list[cards.Card]:
    """In a process of its own: PortAudio may crash or hang on a card that is being unplugged, and the room must not."""
    command = [sys.executable, "-c", "from micmesh.devices import cards; cards.print_free_cards()"]
    with suppress(TimeoutError):
        async with child(command, {}, 0, stderr=asyncio.subprocess.PIPE) as process:
            listing, said = await vital.within(process.communicate(), _ANSWER_WITHIN_S)
        if process.returncode:
            raise InputError(said.decode(errors="replace").strip().rpartition("\n")[2] or "PortAudio has crashed")
        return msgspec.json.decode(listing.splitlines()[-1], type=list[cards.Card])
    raise InputError("PortAudio does not answer")
