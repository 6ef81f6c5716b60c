"""The people of a story. The operator goes by what the API shows, and settles a doubt by what was truly said."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import takewhile
from random import Random
from typing import Any

from micmesh.events import plan_id_of
from micmesh.orders.doubts import Doubt
from tests.life.disks import Key
from tests.life.ledger import TOLD_WITHIN_S, Order
from tests.life.machines import DAY_S, HOUR_S, ROOM
from tests.life.venue import Venue

IN_DOUBT = 1503  # as a status: 503, for an erasure that is done but for what a person must decide
_PEOPLE = "Ada", "Ben", "Cy"
_RETENTIONS_S = 20, 90, HOUR_S / 2, DAY_S / 2, 30 * DAY_S, 30 * DAY_S, 3650 * DAY_S
_KEPT_S = 60, 60, DAY_S / 2, 30 * DAY_S, 3650 * DAY_S  # by the room
_LENGTHS_S = 40, HOUR_S / 2, 12 * HOUR_S, 12 * HOUR_S
_MEETINGS = f"/v1/rooms/{ROOM}/meetings"
_RUNS_FOR_S = 300  # a retention under this passes while the proxy runs on after the story


class Operator:
    def __init__(self, venue: Venue, random: Random, tell: Callable[[str], None]) -> None:
        self.listed: dict[str, Any] = {}  # by id, as `GET /v1/meetings` last had them
        self.status = 0  # of the last answer
        self._venue, self._ledger, self._random, self._tell = venue, venue.ledger, random, tell
        self._people: dict[int, str] = {}  # by plan id, who truly speaks
        self._merged: list[set[int]] = []  # plan ids
        self._retained_s = self._asked_s = math.inf  # by `micmesh archive retain`, surely and perhaps
        self._chattiness = random.choice((0.1, 0.3, 0.6))
        self._uses_the_archive = random.random() < 0.5

    async def begin(self) -> None:
        """Or few stories would have a retention by the time that their dates go wrong."""
        if self._uses_the_archive and self._random.random() < 0.6:
            await self.retain((DAY_S / 2, 30 * DAY_S))

    def choose_a_proxy(self) -> None:
        """Staff move on when theirs is down, and now and then for no reason."""
        venue = self._venue
        others = [it for it in venue.proxies if it is not venue.proxy and it.is_up]
        if others and (not venue.proxy.is_up or self._random.random() < 0.15):
            venue.move_to(others[0])
            self._tell(f"the operator moves to {venue.proxy.name}")

    async def look(self) -> None:
        if self._venue.proxy.is_up:
            self.listed = {it["id"]: it for it in (await self._venue.proxy.ask("GET", "/v1/meetings"))[1]["meetings"]}
            machines, since_s = self._venue.machines, self._venue.proxy.well_since_s
            for id in self.listed.keys() & self._ledger.terms.keys():
                term, closed_at = self._ledger.terms[id], self.listed[id]["closed_at"]
                self._venue.find_a_trace_of(id)
                self._ledger.see(id, is_closed=closed_at is not None, is_misdated=machines.are_all_ahead)
                is_told = self._now_s > max(since_s, term.closed_s) + TOLD_WITHIN_S
                is_dated = is_told and closed_at < machines.true_date - (self._now_s - term.closed_s) + 1
                term.is_registered = closed_at is not None and (term.is_registered or is_dated)

    async def act(self) -> None:
        choices: list[tuple[float, Callable[[], Awaitable[None]]]] = [(1, self._talk)]
        if self._uses_the_archive and self._ledger.sounds:
            choices += [(0.5, self._delete_streams), (0.5, self.retain)]
        if self._venue.proxy.is_up:
            choices += [(8, self._open)] * all(it["state"] == "closed" for it in self.listed.values())
            choices += [choice for it in self.listed.values() for choice in self._choices_for(it)]
        await self._random.choices([it for _, it in choices], [weight for weight, _ in choices])[0]()

    async def settle_all(self) -> None:
        """A meeting shows a doubt of its date only once its others are settled."""
        for proxy in [*self._venue.proxies] * 2:
            self._venue.move_to(proxy)
            await self.look()
            for meeting in [it for it in self.listed.values() if it["doubt"]]:
                await self.settle(meeting)

    async def see_to_the_archive(self) -> None:
        """At the alarm, sound that is truly too old is deleted. The retention is lifted if it would withhold more."""
        if not self._venue.room.has_an_alarm:
            return
        sounds, held = self._ledger.sounds.values(), set[Key]().union(*(it.traces() for it in self._venue.servers))
        kept = {it.frame.stream for it in self._ledger.uncovered(held)}
        if old := sorted({it.frame.stream for it in sounds if it.key in held} - kept):
            if not kept:
                await self._command("retain", "--days", str(self._asked_s / DAY_S), "--yes")
            await self._command("delete", *(word for it in old for word in ("--stream", it)), "--yes")
        elif kept:
            await self._command("retain", "--days", "inf")

    async def await_expiries(self) -> None:
        """A meeting that the folder or the register has, and whose retention has truly passed, is now owed its end."""
        await self.look()
        self._ledger.outlive("archive retain", self._retained_s, self._venue.machines.true_date)
        for meeting, term in self._ledger.terms.items():
            if not (meeting in self.listed or term.is_registered):
                continue
            can_be_known = not term.is_misdated or term.retention_s < _RUNS_FOR_S
            if self._now_s > term.closed_s + term.retention_s and can_be_known:
                self._ledger.delete(f"the expiry of {meeting}", meeting)

    @property
    def _now_s(self) -> float:
        return self._ledger.now_s()

    def _choices_for(self, meeting: Any) -> list[tuple[float, Callable[[], Awaitable[None]]]]:
        """One that only stands in for a lost order is not the oracle's, and is just settled."""
        by_state: dict[str, list[tuple[float, Callable[[Any], Awaitable[None]]]]] = {
            "open": [(5, lambda _: self._talk()), (2.5, self.mute), (2.5, self.close)],
            "muted": [(5, self.unmute), (2.5, self.close)],
            "closed": [(0.7, self.delete)],
        }
        choices = by_state[meeting["state"]]
        choices += [(0.4, it) for it in (self.name, self._merge, self.erase) if meeting["talkers"]]
        choices = choices * (meeting["id"] in self._ledger.terms) + [(1.0, self.settle)] * bool(meeting["doubt"])
        return [(weight, partial(order, meeting)) for weight, order in choices]

    async def _is_unchanged(self, meeting: Any) -> bool:
        """Or the order would be refused, or be about something else."""
        await self._venue.proxy.catch_up()
        await self.look()
        now = self.listed.get(meeting["id"])
        return now is not None and all(now[it] == meeting[it] for it in ("state", "talkers"))

    async def _order(
        self, what: str, method: str, path: str, body: object = None, note: Callable[[str], Order | None] | None = None
    ) -> int:
        """`note` tells the oracle of it, as the proxy comes to act. If the answer is a refusal, that is taken back."""
        self._tell(what)
        noted = list[Order | None]()
        on_bound = note and (lambda id: noted.append(note(id)))
        self.status, answer = await self._venue.proxy.ask(method, f"{_MEETINGS}{path}", body, on_bound)
        self.status = IN_DOUBT if "some is only withheld" in answer.get("error", "") else self.status
        self._tell(f"      {self.status} {answer if self.status >= 300 else ''}")
        for order in filter(None, noted):
            if self.status >= 300 and not answer.get("stands"):
                self._ledger.take_back(order)
            elif not order.listens_for:
                order.is_done = order.is_entombed = self.status < 300
        return self.status

    def chat(self) -> None:
        """People talk whether or not the room should listen, and also while the next order or fault comes."""
        if self._random.random() < self._chattiness:
            self._begin_to_talk()

    async def _talk(self) -> None:
        await asyncio.sleep(self._random.choice((1, self._begin_to_talk() + 1)))

    def _begin_to_talk(self) -> float:
        people, seconds = self._random.sample(_PEOPLE, self._random.choice((1, 1, 2))), self._random.choice((2, 2, 5))
        self._tell(f"{' and '.join(people)} talk for {seconds} s")
        self._venue.room.talk(seconds, [partial(self.voice, it) for it in people])
        return seconds

    def voice(self, person: str, plan: int, *, may_be_linked: bool = True) -> str | None:
        self._people[plan] = person
        taken_for = self._random.choice((None, None, person, person, *_PEOPLE[:2])) if may_be_linked else None
        lately = takewhile(lambda it: it.heard_for == self._venue.room.meeting, reversed(self._ledger.sounds.values()))
        alike = (it for it in lately if self._people[it.plan] == taken_for and it.plan != plan)
        earlier = next((it.frame.stream for it in alike), None)
        self._tell(f"      stream {plan} is {person}'s" + f", and is linked to {earlier}" * bool(earlier))
        return earlier

    async def _open(self) -> None:
        await self.open(self._random.choice(_RETENTIONS_S), self._random.choice(_LENGTHS_S))

    async def open(self, retention_s: float, for_s: float) -> str | None:
        """Returns the meeting's id, unless it is refused."""
        title, opened = f"Meeting {len(self._ledger.terms)}", list[str]()

        def note(meeting: str) -> Order:
            opened.append(meeting)
            self._tell(f"      it is {meeting}")
            return self._ledger.open(meeting, self._now_s, retention_s, for_s)

        body = {"title": title, "retention_days": retention_s / DAY_S, "hours": for_s / HOUR_S}
        await self._order(f"open for {for_s} s, to keep {retention_s} s", "POST", "", body, note)
        await self.look()
        return next(iter(opened), None)

    async def mute(self, meeting: Any) -> None:
        await self._stop(meeting, "mute")

    async def close(self, meeting: Any) -> None:
        if meeting["state"] == "open" or await self._is_unchanged(meeting):
            await self._stop(meeting, "close")

    async def unmute(self, meeting: Any) -> None:
        if await self._is_unchanged(meeting):
            what, path = f"unmute {meeting['id']}", f"/{meeting['id']}/unmute"
            await self._order(what, "POST", path, note=lambda id: self._ledger.listen(id, self._now_s))

    async def _stop(self, meeting: Any, action: str) -> None:
        order = self._ledger.stop(f"{action} {meeting['id']} at {self._now_s:.2f}")
        order.is_done = await self._order(order.what, "POST", f"/{meeting['id']}/{action}") < 300

    async def name(self, meeting: Any) -> None:
        number, talker = self._random.choice([*meeting["talkers"].items()])
        name = self._people[plan_id_of(talker["streams"][0])]
        what, path = f"name talker {number} of {meeting['id']} {name}", f"/{meeting['id']}/talkers/{number}"
        await self._order(what, "PATCH", path, {"name": name})

    async def _merge(self, meeting: Any) -> None:
        if not await self._is_unchanged(meeting):
            return
        (number, one), (other, two) = self._random.choices([*meeting["talkers"].items()], k=2)
        plans, path = _plans(one) | _plans(two), f"/{meeting['id']}/talkers/{number}"
        what = f"merge talkers {number} and {other} of {meeting['id']}: {plans}"
        if await self._order(what, "PATCH", path, {"same_as": int(other)}) == 200:
            self._merged.append(plans)

    async def erase(self, meeting: Any, number: str = "") -> None:
        """Of the streams that are listed, it is for those that are truly one person's, or that staff have merged."""
        if not await self._is_unchanged(meeting):
            return
        number = number or self._random.choice([*meeting["talkers"]])
        talker = meeting["talkers"][number]
        person = self._people[plan_id_of(talker["streams"][0])]
        plans = self._with_the_merged({it for it in _plans(talker) if self._people[it] == person}) & _plans(talker)
        what = f"erase talker {number} of {meeting['id']}: {plans}"
        streams = ",".join(it for it in talker["streams"] if plan_id_of(it) in plans)
        path = f"/{meeting['id']}/talkers/{number}?streams={streams}"
        await self._order(what, "DELETE", path, note=lambda id: self._ledger.erase(what, id, plans))

    def _with_the_merged(self, plans: set[int]) -> set[int]:
        for merged in self._merged * len(self._merged):
            plans = plans | merged if merged & plans else plans
        return plans

    async def delete(self, meeting: Any) -> None:
        if not await self._is_unchanged(meeting):
            return
        what = f"delete {meeting['id']}"
        await self._order(what, "DELETE", f"/{meeting['id']}", note=partial(self._ledger.delete, what))

    async def settle(self, meeting: Any) -> None:
        if not await self._is_unchanged(meeting):
            return
        meeting = self.listed[meeting["id"]]
        for doubt, why in [*meeting["doubts"].items()] or [("", meeting["doubt"])] * bool(meeting["doubt"]):
            id, path = meeting["id"], f"/{meeting['id']}/settle"
            if not (doubted := self._venue.proxy.doubted(id, doubt)) and doubt:
                continue  # an earlier verdict has changed it
            erases, order = self._judge(id, doubted) if doubted else (self._judge_the_expiry(id), None)
            what = f"settle {id} with {'--erase' if erases else '--keep'}: {why}"
            verdict = {"erase": erases, "doubts": [doubt] * bool(doubt)}
            await self._order(what, "POST", path, verdict, lambda _, order=order: order and self._ledger.note(order))

    def _judge(self, meeting: str, doubt: Doubt) -> tuple[bool, Order | None]:
        """Sound goes if orders cover all of it. A verdict on a voice is an order of its own, and may go either way."""
        ledger, (first, last), is_of_a_voice = self._ledger, doubt.places, "may be an erased" in doubt.reason
        its = (it for it in ledger.sounds.values() if it.frame.stream in doubt.streams)
        heard = {it.key for it in its if first <= it.frame.captured_at < last}
        erases = self._random.random() < 0.3 if is_of_a_voice else not ledger.uncovered(heard)
        ledger.spared.update(() if erases or is_of_a_voice else heard)
        plans = self._with_the_merged({*map(plan_id_of, doubt.streams)})
        if not (erases and is_of_a_voice):
            return erases, None
        ledger.take_back(order := ledger.erase(f"a verdict on {doubt}", meeting, plans, heard))  # until it is taken
        return erases, order

    def _judge_the_expiry(self, meeting: str) -> bool:
        term = self._ledger.terms[meeting]
        if not (erases := self._now_s > term.closed_s + term.retention_s):
            term.closed_s = math.inf  # its time is counted afresh
        return erases

    async def _delete_streams(self) -> None:
        streams = sorted({stream for stream, _ in self._ledger.sounds})
        stream = self._random.choice(streams) if self._random.random() < 0.8 else None
        words = ["--stream", stream] if stream else ["--all"]
        order = self._ledger.delete_streams(f"archive delete {' '.join(words)}", stream)
        order.is_done = order.is_entombed = (status := (await self._command("delete", *words, "--yes"))[0]) < 2
        if status == 2:
            self._ledger.lapsed.add(order)

    async def retain(self, choices_s: Sequence[float] = _KEPT_S) -> None:
        """Without `--yes`, so it is refused if anything would go at once."""
        seconds = self._random.choice(choices_s)
        status, refusal = await self._command("retain", "--days", str(seconds / DAY_S))
        if "add --yes" not in refusal:
            self._ledger.retain(f"archive retain for {seconds} s", seconds, replaces=status < 2)
            self._retained_s, self._asked_s = seconds if status < 2 else math.inf, seconds

    async def _command(self, *words: str) -> tuple[int, str]:
        self._tell(f"archive {' '.join(words)}")
        status, refusal = await self._venue.command(*words)
        self._tell(f"      exits {status} {refusal}")
        return status, refusal


def _plans(talker: Any) -> set[int]:
    return set(map(plan_id_of, talker["streams"]))
