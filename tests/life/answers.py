"""A drawn story in which one person gives orders with the real client, and never looks before they do.

The oracle goes only by what they were told: an order is done, or refused, or may stand.
"""

import asyncio
import math
from dataclasses import dataclass
from typing import NamedTuple

from micmesh.client import UnconfirmedError
from micmesh.common import TRY_NUMBER, InputError
from micmesh.proxy.access import tokens
from tests.life.clients import SECRET, Network
from tests.life.judge import BreachError
from tests.life.ledger import Order, Sound
from tests.life.machines import DAY_S, ROOM
from tests.life.proxy import LOST
from tests.life.script import ARCHIVE, GATEWAYS, Script

_STEPS = 45
_EDGE_S = 0.3
_TIE_S = 0.1
_RETENTIONS_S = 25, 60, 30 * DAY_S, 3650 * DAY_S
_MEETINGS = "rooms", ROOM, "meetings"


@dataclass
class _Meeting:
    kept_s: float  # at least, from its close
    is_sure: bool = False  # that it was opened
    closed_s: float = math.inf  # at the earliest
    may_be_deleted: bool = False
    is_private: bool = False  # surely


class _Switch(NamedTuple):
    """One that was not refused."""

    listens: bool
    sent_s: float
    done_s: float = math.inf  # unless it was confirmed


class Answers(Script):
    def __init__(self, venue, outcome):
        super().__init__(venue, outcome, Answers._draw)
        self._network = Network(venue, lambda: self._random.random() < 0.06)
        self._meetings: dict[str, _Meeting] = {}  # by title, those whose opening was not refused
        self._titles: dict[str, str] = {}  # by id
        self._switches = [_Switch(False, 0, 0)]
        self._state = "closed"  # as last answered

    @property
    def _now_s(self):
        return self.venue.machines.true_s

    async def _draw(self):
        self.venue.ledger.note(Order("what was not refused", 0, self._may_go))
        steps = {self._retain: 3, self._hide: 2, self._delete: 1, self._show: 0.5, self._repeat: 2, self._revoke: 0.7}
        steps |= {
            self._go_on: 10,
            self._think_again: 1.5,
            self._strike: 4,
            self.faults.heal_all: 1.5,
            self.faults.heal_one: 0.6,
        }
        for _ in range(_STEPS):
            await self._random.choices([*steps], [*steps.values()])[0]()
            await (self.say() if self._random.random() < 0.4 else asyncio.sleep(0))
            await self.wait(self._random.choice((0, 0, 0, 0.3, 2, 2, 6, 15)))
        await self.faults.heal_all()
        await self.wait(20)
        await self.say()
        await self._check_the_end()

    async def wait(self, seconds):
        await asyncio.sleep(seconds)
        for meeting in self._held():
            if (
                meeting.title.startswith("Meeting")
                and self._titles.setdefault(meeting.id, meeting.title) not in self._meetings
            ):
                raise BreachError(f"opened, though that was refused: {meeting.title}")
        self.judge.check_what_is_gone()
        for sound in self.venue.ledger.sounds.values():
            if self._is_surely(sound.at_s, listening=False):
                raise BreachError(f"listening at {sound.at_s:.2f}, though every start since the last stop was refused")

    async def _check_the_end(self):
        if lost := self.venue.ledger.uncovered(self.judge.saved - await self.venue.read_archive()):
            raise BreachError(f"unreadable until a person decides: {len(lost)} frames from {lost[0].at_s:.2f}")
        for meeting in (it for it in self._held() if it.title in self._meetings):
            if self._meetings[meeting.title].is_private and not meeting.is_private:
                raise BreachError(f"public, though it was made private last: {meeting.title}")
            if meeting.facts.retention_s < self._meetings[meeting.title].kept_s - 1:
                raise BreachError(f"shortened against the last order: {meeting.title}")
        is_unclosed = all(it.closed_s == math.inf for it in self._meant("latest").values())
        if is_unclosed and self._is_surely(self._now_s, listening=True) and not self.listens:
            raise BreachError("unheard, though the last order was to listen")

    def _held(self):
        return [it for proxy in self.venue.proxies if proxy.is_up for it in proxy.meetings.of(ROOM).room]

    def _is_surely(self, at_s, *, listening):
        for switch in (it for it in reversed(self._switches) if it.sent_s < at_s + _EDGE_S):
            if switch.listens != listening or (switch.done_s < at_s - _EDGE_S and not self._is_tied(switch)):
                return switch.listens == listening
        return False

    def _is_tied(self, start: _Switch):
        """With a stop that no gateway had. No clock can show which came first, so the stop may win."""
        waiting = (it for it in self._switches if not it.listens and it.done_s == math.inf)
        return start.listens and any(0 <= start.sent_s - it.sent_s < _TIE_S for it in waiting)

    def _may_go(self, sound: Sound):
        it = self._meetings.get(self._titles.get(sound.heard_for))
        is_over = it and (it.may_be_deleted or self._now_s > it.closed_s + it.kept_s - _EDGE_S)
        return is_over or not self._is_surely(sound.at_s, listening=True)

    def _meant(self, name):
        """By title, the meetings of which one has that id or alias."""
        if name in self._titles:
            return {self._titles[name]: self._meetings[self._titles[name]]}
        last = [title for title, it in self._meetings.items() if it.is_sure][-1:]
        return {title: it for title, it in self._meetings.items() if title in last or not it.is_sure}

    def _a_name(self, alias="latest"):
        return self._random.choice([alias, alias, *[*self._titles][-2:]])

    async def _ask(self, method, *path, body=None, token=SECRET, at=()):
        """The answer if it is done, None if it may stand, and False if it is refused."""
        proxies = self.venue.machines.proxies
        proxies = at or self._random.sample(proxies, self._random.choice((1, len(proxies), len(proxies))))
        self._tell(f"{method} {'/'.join(path[2:] or path)} {body or ''} at {', '.join(proxies)}")
        try:
            answer = await self._network.client(*proxies, token=token).request(method, *path, body=body)
        except InputError as error:
            self._tell(f"      {type(error).__name__}: {error}")
            return None if isinstance(error, UnconfirmedError) else False
        self._tell(f"      done: {answer.get('id')} {answer.get('title')} {answer.get('state')}")
        title = self._titles.get(answer.get("id"), answer.get("title"))
        if len(path) > len(_MEETINGS) and title and title not in self._meant(path[3]):
            raise BreachError(f"mistaken for the meeting that was meant: {answer['title']}")
        return answer

    async def _switching(self, listens, asking):
        self._switches.append(switch := _Switch(listens, self._now_s))
        answer = await asking
        self._state = answer["state"] if answer else self._state
        place = self._switches.index(switch)
        self._switches[place : place + 1] = (
            [switch._replace(done_s=self._now_s)] if answer else [switch] * (answer is None)
        )
        return answer

    async def _go_on(self):
        """Mostly with an order that fits the last answer."""
        fitting = {"closed": ["open"], "open": ["mute", "close"], "muted": ["unmute", "unmute", "close"]}[self._state]
        action = self._random.choice(fitting if self._random.random() < 0.7 else ["open", "mute", "unmute", "close"])
        await (self._open() if action == "open" else self._switch(action))

    async def _open(self):
        title, kept_s = f"Meeting {self._now_s:.6f}", self._random.choice(_RETENTIONS_S)
        body = {"title": title, "retention_days": kept_s / DAY_S}
        if (answer := await self._switching(True, self._ask("POST", *_MEETINGS, body=body))) is not False:
            self._meetings[title] = _Meeting(kept_s, is_sure=bool(answer))

    async def _switch(self, action):
        sent_s = self._now_s
        answer = await self._switching(action == "unmute", self._ask("POST", *_MEETINGS, "current", action))
        for meeting in self._meant("current").values() if action == "close" and answer is not False else ():
            meeting.closed_s = min(meeting.closed_s, sent_s)

    async def _think_again(self):
        """A mute, while an unmute may still be waiting at its proxy."""
        at = [self._random.choice(self.venue.machines.proxies)]
        self.cut(*[ARCHIVE] * (self._random.random() < 0.5), of=at[0])
        unmuting = asyncio.create_task(self._switching(True, self._ask("POST", *_MEETINGS, "current", "unmute", at=at)))
        await asyncio.sleep(0.1)
        await self._switch("mute")
        await unmuting
        await self.say()

    async def _retain(self):
        name, kept_s = self._a_name(), self._random.choice(_RETENTIONS_S)
        role = self._random.choice(("staff", "staff", "operate"))
        token, body = tokens.issue(SECRET, "Ada", role, ROOM, DAY_S), {"retention_days": kept_s / DAY_S}
        answer = await self._ask("PATCH", *_MEETINGS, name, body=body, token=token)
        for title, meeting in self._meant(name).items():
            if answer and answer["title"] == title:
                meeting.kept_s = kept_s if role == "staff" else max(meeting.kept_s, kept_s)
            elif answer is None and role == "staff":
                meeting.kept_s = min(meeting.kept_s, kept_s)

    async def _hide(self):
        name, is_private = self._a_name(), self._random.random() < 0.5
        answer = await self._ask("PATCH", *_MEETINGS, name, body={"private": is_private})
        for title, meeting in self._meant(name).items():
            if (answer and answer["title"] == title) or (answer is None and not is_private):
                meeting.is_private = is_private

    async def _delete(self):
        name = self._a_name()
        if await self._ask("DELETE", *_MEETINGS, name) is not False:
            for meeting in self._meant(name).values():
                meeting.may_be_deleted = True

    async def _show(self):
        await self._ask("GET", *_MEETINGS, "latest")

    async def _revoke(self):
        """Whatever its holder is then told, nothing may come of their order."""
        token = tokens.issue(SECRET, "Eve", "staff", ROOM, DAY_S)
        if await self._ask("DELETE", "tokens", tokens.id_in(token)):
            await self._ask("DELETE", *_MEETINGS, self._a_name(), token=token)

    async def _repeat(self):
        """A request that was held up on its way. The oracle is not told, since it must change nothing."""
        if self._network.confirmed:
            method, url, body, headers = self._random.choice(self._network.confirmed[-8:])
            if not self.faults.are_in_force or (url.name not in ("mute", "close") and body != {"private": True}):
                self._tell(f"again: {method} {url} {body}")
                url = url.with_host(self._random.choice([it.name for it in self.venue.proxies if it.is_up]))
                self._tell(f"      {await self._network.send(method, url, body, headers | {TRY_NUMBER: '2'})}"[:150])

    async def _strike(self):
        self.use(self._random.randrange(len(self.venue.proxies)))
        match self._random.choice(("isolate", "isolate", "isolate", GATEWAYS, ARCHIVE, "proxy", "gateway", "server")):
            case "isolate":
                self.cut(GATEWAYS, ARCHIVE)
            case "proxy":
                await self.restart(self._random.choice([None, LOST, *self.venue.proxy.backups[::-20][:3]]))
            case "gateway":
                await self.faults._replace_the_gateway()
            case "server":
                await self.faults._silence()
            case far:
                self.cut(far)
