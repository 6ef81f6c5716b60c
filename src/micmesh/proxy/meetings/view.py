"""A meeting as people see it: its title, its times and its talkers. Times are by the room's clock, if that is known."""

import math
import re
import unicodedata
from collections.abc import Mapping
from functools import cached_property
from typing import Literal

from msgspec import Struct

from micmesh.client.lines import Vocabulary
from micmesh.events import FIRST_NAMELESS_NUMBER, called, plan_id_of
from micmesh.orders.facts import FIRST, LAST, Erase, Extent, Forget, Order, Placement, Retention, Stop, Voice
from micmesh.orders.lifting import is_asked_for
from micmesh.orders.meeting import REQUEST as REQUEST
from micmesh.orders.meeting import SAVED as SAVED
from micmesh.orders.meeting import Meeting
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import label_of, term_of_take
from micmesh.orders.talkers import Talker, talkers_of

# Accents, and the vowel marks of Hebrew and Arabic; then letters that Unicode does not decompose. As in page/search.js.
_ACCENTS = re.compile("[\u0300-\u036f\u0591-\u05bd\u05bf\u05c1\u05c2\u05c7\u0640\u064b-\u065f\u0670]")
_PLAIN_LETTERS = str.maketrans(dict(zip("łøđħŧ\u0131ðæœ", [*"lodhtid", "ae", "oe"], strict=True)))

DAY_S = 86_400
# The keys of a meeting's notes. A plan id, a label or a token's id follows the slash.
GENERATION = "generation"  # how often the meeting has been transcribed again
TITLE, CODE, CHANNEL, CONFIRMED, FIRST_USE = "title", "code", "channel/", "confirmed/", "used/"
EXPIRING = "expiring/"  # and the version of the retention by which a proxy is about to destroy the meeting
LANGUAGES, WORDS, PRIVATE, POSTER = "languages", "words", "private", "poster"
PUBLIC_FROM, POSTER_FROM = "public", "poster from"  # when it last stopped being private, and was put on the poster
TEXT = "text/"  # and an id of a proxy that has added to the stored transcript
LINK = "link/"  # and a guest's id or, in the room's own document, the kind of a link
_MARGIN_S = 1.0  # more than an erasure takes beside the speech
_UNTITLED = "A meeting whose title is lost"


class ListedTalker(Struct, omit_defaults=True):
    streams: list[str]  # more than one if a stream turned out to go on from an earlier one
    name: str = ""
    channel: int | None = None  # of the outputs
    erased_at: float | None = None  # all that they said before this is erased
    is_guessed: bool = False
    remark_at: float | None = None  # when a nameless remark began


class MeetingView:
    """Of one moment. Ask the room for another after anything has been awaited."""

    def __init__(self, room: str, facts: Meeting, notes: Mapping[str, str]) -> None:
        self.room, self.id, self.facts, self.notes = room, facts.id, facts, notes
        self.state = facts.state
        self.title = "" if facts.is_deleted else notes.get(TITLE, _UNTITLED)
        self.code = notes.get(CODE)  # with which attendees read its captions
        self.label = facts.listens[-1].label
        self.is_private = bool(notes.get(PRIVATE)) or TITLE not in notes  # with the title, that note may be lost too
        self.is_for_the_poster = bool(notes.get(POSTER))

    def is_shown_on(self, kind: str) -> bool:
        """By that one of the room's links. Whoever has once been in the room may have kept the poster's."""
        return not self.is_private and (kind != POSTER or self.is_for_the_poster)

    @property
    def muted_because(self) -> Literal["asked", "crossed"] | None:
        """Whether somebody muted this very listening, or it yielded to an order that may have been the later."""
        if self.state != "muted":
            return None
        listen = self.facts.listens[-1]
        is_asked = any(is_asked_for(stop) and stop.has_seen(listen) for stop in self.facts.all(Stop))
        return "asked" if is_asked else "crossed"

    @cached_property
    def generation(self) -> int:
        return int(self.notes.get(GENERATION) or 0)

    @cached_property
    def vocabulary(self) -> Vocabulary:
        languages = tuple(self.notes.get(LANGUAGES, "").split()) or Vocabulary.languages
        return Vocabulary(languages, tuple(self.notes.get(WORDS, "").splitlines()))

    @cached_property
    def opened_at(self) -> float:
        first = self.facts.listens[0]
        own = (it for it in self.facts.all(Placement) if it.listen == first.label and it.start > FIRST)
        placed = [(term_of_take(it.take), it.start) for it in own]
        return min([min(placed)[1] if placed else first.date, *(it.began_at for it in self.facts.all(Voice))])

    @cached_property
    def closed_at(self) -> float | None:
        if self.state != "closed":
            return None
        return max(self._time_of(self.facts.closes[0]), self.opened_at) if self.facts.closes else self.opened_at

    @property
    def heard_until(self) -> float:
        """Infinity while it listens."""
        stops = self.facts.enders(self.facts.listens[-1])
        placed = [it.stop for it in self.facts.all(Placement) if it.stop < LAST]
        return max([*placed, *map(self._time_of, stops)]) if stops else self.closed_at or math.inf

    @property
    def span(self) -> Moment:
        """It has all of the meeting's sound, even if a gateway's clock has gone back."""
        placements, extents = self.facts.all(Placement), self.facts.all(Extent)
        # A gateway that is unsure places a start far too early, so one of its own takes counts only where it has sound.
        labels = {it.label for it in self.facts.listens}
        stored_from = {it.take: math.inf if label_of(it.take) in labels else FIRST for it in placements}
        stored_from |= {it.take: it.first for it in extents}
        placed = (it for it in placements if FIRST < it.start < it.stop)
        start = min([self.opened_at, *(max(it.start, stored_from[it.take]) for it in placed)])
        unended = {it.take for it in extents} - {it.take for it in placements if it.stop < LAST}
        return start, max([self.heard_until, *(it.last for it in extents if it.take in unended)])

    @property
    def retention_days(self) -> float | None:
        return round(self.facts.retention_s / DAY_S, 12) if math.isfinite(self.facts.retention_s) else None

    @property
    def retention_version(self) -> int:
        return max((it.version for it in self.facts.all(Retention)), default=0)

    @property
    def expires_at(self) -> float | None:
        return (
            None if self.closed_at is None or self.retention_days is None else self.closed_at + self.facts.retention_s
        )

    @cached_property
    def overdue_after(self) -> float:
        return max(map(self.facts.overdue_after, self.facts.listens))

    @property
    def is_saving(self) -> bool:
        """It has stopped, and no gateway has said since that the archive has all its sound."""
        return self.state != "open" and SAVED + self.label not in self.notes and not self.facts.is_deleted

    @cached_property
    def talkers(self) -> dict[int, Talker]:
        plans = {plan_id_of(it.stream) for it in self.facts.all(Voice)}
        return talkers_of(self.facts, {it: self.notes.get(self.facts.name_key(it), "") for it in plans})

    @cached_property
    def channels(self) -> dict[int, int]:
        """By talker. If two proxies have given one twice, the first talker has it."""
        holders = dict[int, int]()
        for number, talker in self.talkers.items():
            noted = (int(it) for plan in talker.plans if (it := self.notes.get(f"{CHANNEL}{plan}")))
            holders.setdefault(next(noted, 0), number)
        return {number: channel for channel, number in holders.items() if channel}

    @cached_property
    def listed_talkers(self) -> dict[int, ListedTalker]:
        began_at = {voice.stream: voice.began_at for voice in self.facts.all(Voice)}
        return {
            number: ListedTalker(
                talker.streams,
                talker.name,
                self.channels.get(number),
                self.erased_at(talker),
                talker.is_guessed,
                began_at[talker.streams[0]] if number >= FIRST_NAMELESS_NUMBER else None,
            )
            for number, talker in self.talkers.items()
        }

    @cached_property
    def names(self) -> dict[str, str]:
        """By stream."""
        return {stream: called(number, it.name) for number, it in self.talkers.items() for stream in it.streams}

    @property
    def erased(self) -> list[Moment]:
        """From every stream. `micmesh archive delete` names its whole span in each take, also beyond the meeting."""
        reach = max([self.span[1], *(it.reach for it in self.facts.all(Placement) if it.reach < LAST)])
        erased = Moments(span for it in self.facts.all(Erase) if not it.only for span in it.spans)
        return (erased & [(self.span[0] - _MARGIN_S, reach + _MARGIN_S)]).spans

    def erased_at(self, talker: Talker) -> float | None:
        return None if talker.erased_by is None else self.erased_until(talker.erased_by)

    def erased_until(self, forget: Forget) -> float:
        forget = self.facts.moment_of(forget)
        is_over = self.closed_at is not None and any(map(forget.has_seen, self.facts.closes))
        return self.closed_at if self.closed_at is not None and is_over else self._time_of(forget)

    def _time_of(self, order: Order) -> float:
        floors = self.facts.floors(order)
        return floors[max(floors)] if floors else order.date


def folded(text: str) -> str:
    """With no capitals and no accents, as the pages search too."""
    text = re.sub("[™℠]", " ", text)  # which would become letters of the word before
    return _ACCENTS.sub("", unicodedata.normalize("NFKD", text).casefold()).translate(_PLAIN_LETTERS)
