"""Who a meeting's talkers are. The leading gateway numbers each plan id, and links and merges join them."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import count
from typing import TypeAlias

from msgspec.structs import replace

from micmesh.events import FIRST_NAMELESS_NUMBER, is_nameless, plan_id_of
from micmesh.orders.facts import Forget, Link, Release, Suspect, Voice
from micmesh.orders.meeting import Meeting
from micmesh.orders.takes import label_of, take_of

Run: TypeAlias = tuple[int, str]  # a plan id and a label; see `run_of`

CLEARED = "\0"  # and a number, in place of a name that has been removed. It still keeps its talker from the others.


@dataclass
class Talker:
    number: int
    plans: list[int]
    streams: list[str] = field(default_factory=list)  # in the order of their first frames
    name: str = ""
    erased_by: Forget | None = None  # the last, unless a person has kept some of their speech from it
    is_guessed: bool = (
        False  # the mesh has joined some of the streams by the voice or across a mute, which can be wrong
    )
    remarks: set[int] = field(default_factory=set)  # of its plan ids, the nameless ones that only the mesh has given it


def run_of(stream: str) -> Run:
    """Streams of one run only go on from each other, as at a takeover. During a mute, people may change seats."""
    return plan_id_of(stream), label_of(take_of(stream))


def number_for(meeting: Meeting, stream: str) -> int:
    voices = meeting.all(Voice)
    own = (it.number for it in voices if plan_id_of(it.stream) == plan_id_of(stream))
    return min(own, default=_next_number(voices, is_nameless(stream)))


def _next_number(voices: Iterable[Voice], is_for_nameless: bool) -> int:
    alike = (it.number + 1 for it in voices if (it.number >= FIRST_NAMELESS_NUMBER) == is_for_nameless)
    return max(alike, default=FIRST_NAMELESS_NUMBER if is_for_nameless else 1)


def renumbered(meeting: Meeting) -> list[Voice]:
    """If the two sides of a split gave one number to two plan ids, both get new ones. So an old one names nobody."""
    voices, numbers = meeting.all(Voice), _numbers(meeting)
    counts = Counter(numbers.values())
    clashing = sorted(plan for plan, number in numbers.items() if counts[number] > 1)
    free = {it: count(_next_number(voices, it)) for it in (False, True)}
    new = {plan: next(free[numbers[plan] >= FIRST_NAMELESS_NUMBER]) for plan in clashing}
    return [
        replace(it, number=new[plan_id_of(it.stream)], version=it.version + 1)
        for it in voices
        if plan_id_of(it.stream) in new
    ]


def talkers_of(meeting: Meeting, names: Mapping[int, str]) -> dict[int, Talker]:
    """By number, given each plan id's name. The voice never joins two whom staff have told apart, or one in doubt."""
    numbers = _numbers(meeting) | {plan_id_of(it.stream): it.number for it in renumbered(meeting)}
    erasures = _erasures(meeting)
    suspects = {it.plan for it in meeting.all(Suspect)} - erasures.keys()
    of = {plan: Talker(it, [plan], [], names.get(plan, ""), erasures.get(plan)) for plan, it in numbers.items()}
    for link in sorted(meeting.all(Link), key=lambda it: (it.merge, numbers.get(it.plan, 0), it.into)):
        one, kept = of.get(link.plan), of.get(link.into)
        if one is None or kept is None or one is kept or one.erased_by != kept.erased_by:
            continue
        if not link.merge:
            if len({one.name, kept.name} - {""}) > 1 or {link.plan, link.into} & suspects:
                continue
            kept, one = sorted((one, kept), key=lambda it: it.number)
        kept.plans += one.plans
        kept.name = kept.name or one.name
        of |= dict.fromkeys(one.plans, kept)
    for voice in sorted(meeting.all(Voice), key=lambda it: (it.began_at, it.stream)):
        of[plan_id_of(voice.stream)].streams.append(voice.stream)
    talkers, merges = {it.number: it for it in of.values()}, [it for it in meeting.all(Link) if it.merge]
    for talker in talkers.values():
        talker.name = talker.name.partition(CLEARED)[0]
        named = [plan for plan in talker.plans if not is_nameless(str(plan))]
        vouched = linked({*(named or talker.plans)[:1]}, merges)
        talker.remarks = {*talker.plans} - vouched - {*named} if named else set()
        plans = {*talker.plans} - talker.remarks
        runs = {run_of(stream) for stream in talker.streams if plan_id_of(stream) in plans}
        talker.is_guessed = not vouched >= plans or len(runs) > len(plans)
    return dict(sorted(talkers.items()))


def _erasures(meeting: Meeting) -> dict[int, Forget]:
    """Returns each plan id's last erasure. One of which a person has kept a stream does not count."""
    forgets = {order.id: order for order in meeting.orders if isinstance(order, Forget)}
    released = {release.cause for release in meeting.all(Release)} if forgets else set()
    kept = {
        (suspect.plan, meeting.moment_of(forgets[suspect.order]))
        for suspect in meeting.all(Suspect)
        if suspect.id in released and suspect.order in forgets
    }
    return {
        plan: forget
        for forget in forgets.values()
        for plan in forget.plans
        if (plan, meeting.moment_of(forget)) not in kept
    }


def linked(plans: set[int], links: Iterable[Link]) -> set[int]:
    """Those plan ids, and all that a chain of the links joins to them."""
    pairs = [{it.plan, it.into} for it in links]
    while more := {plan for it in pairs if it & plans for plan in it} - plans:
        plans = plans | more
    return plans


def _numbers(meeting: Meeting) -> dict[int, int]:
    """By plan id."""
    given = defaultdict[int, list[int]](list)
    for voice in meeting.all(Voice):
        given[plan_id_of(voice.stream)].append(voice.number)
    return {plan: min(numbers) for plan, numbers in given.items() if plan >= 0}
