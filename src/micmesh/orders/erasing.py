"""What an order to erase names, and the facts that carry it out. A preview prints what these functions return.

An erasure destroys the streams that a person has named, the moments in which those speak, and the room track up to the
order. Whatever only a link, a voice or a name adds is withheld, until a person gives a verdict on it.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from micmesh.events import is_nameless, plan_id_of
from micmesh.orders import doubts
from micmesh.orders.facts import FIRST, LAST, Forget, Link, Release, Suspect, Voice
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import Meeting
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import label_of, room_track_of, take_of
from micmesh.orders.talkers import Talker, linked, run_of
from micmesh.orders.verdict import Verdicts

BEFORE_S, AFTER_S = 0.5, 0.5  # what goes with a talker's speech, on each side


class Erasure(NamedTuple):
    """Of one talker. It also takes the room track, whichever of their streams it names."""

    talker: Talker
    destroyed: list[str]  # streams
    doubted: list[str]  # the talker's other streams, and those that a link or the talker's name joins to them
    namesakes: list[int]  # the plan ids of those that only the name joins


def erasure_of(
    meeting: Meeting, talkers: Mapping[int, Talker], talker: Talker, named: Collection[str] = (), found_by: str = ""
) -> Erasure:
    """Returns what an order for that talker destroys, and what it withholds.

    `named` are the streams that the order lists. `found_by` is the stream by which it names the talker, if any.
    """
    runs = {run_of(stream) for stream in named or _vouched(meeting, talker, found_by) if stream in talker.streams}
    destroyed = [stream for stream in talker.streams if run_of(stream) in runs]
    doubted = [stream for stream in talker.streams if run_of(stream) not in runs]
    joined = linked({plan for plan, _ in runs}, meeting.all(Link))
    namesakes = list[int]()
    for other in talkers.values():
        if other.number == talker.number:
            continue
        if not other.name:
            doubted += (stream for stream in other.streams if plan_id_of(stream) in joined)
        elif other.name == talker.name and all(map(is_nameless, other.streams)):
            doubted += other.streams
            namesakes += other.plans
    return Erasure(talker, destroyed, doubted, namesakes)


def _vouched(meeting: Meeting, talker: Talker, found_by: str) -> list[str]:
    """Returns the streams that are surely meant by an order that lists none."""
    is_by_a_stream = found_by in talker.streams
    if talker.is_guessed or (is_by_a_stream and plan_id_of(found_by) in talker.remarks):
        return [found_by] if is_by_a_stream else []
    kept = {release.cause for release in meeting.all(Release)}
    erased = {plan for forget in meeting.all(Forget) if forget.within is None for plan in forget.plans}
    in_doubt = {suspect.plan for suspect in meeting.all(Suspect) if suspect.id not in kept} - erased
    unsure = in_doubt | talker.remarks
    return [stream for stream in talker.streams if stream == found_by or plan_id_of(stream) not in unsure]


def give(erasure: Erasure, meeting: Meeting, ledger: Ledger, giver: Giver) -> None:
    """Adds the facts of that erasure to the ledger. A search then finds its moments."""
    unsure = {plan_id_of(stream) for stream in erasure.doubted}
    order = giver.forget(meeting, {*erasure.talker.plans} - unsure)
    ledger.add(*(Suspect(meeting.id, order.id, plan) for plan in sorted(unsure)))
    # The link keeps a search from clearing such a remark.
    ledger.add(*(Link(meeting.id, plan, erasure.talker.plans[0]) for plan in erasure.namesakes))
    runs = {run_of(stream): take_of(stream) for stream in erasure.destroyed}
    for (plan, _), take in runs.items():
        if plan in unsure:
            giver.forget(ledger.meeting(meeting.id), [plan], order.id, (take, FIRST, LAST))


def give_verdict(doubt: doubts.Doubt, ledger: Ledger, giver: Giver, *, erases: bool) -> None:
    """Adds the facts of a person's verdict. A suspected stream goes with the moments in which it speaks."""
    meeting = ledger.meeting(doubt.meeting)
    suspects = [suspect for suspect in meeting.all(Suspect) if suspect.id in doubt.causes]
    if not erases:
        ledger.add(*doubts.keeping(doubt))
    elif suspects and not meeting.is_deleted:
        orders = {forget.id: meeting.moment_of(forget) for forget in meeting.all(Forget)}
        within = doubt.take, doubt.places[0] - BEFORE_S, doubt.places[1] + AFTER_S
        for suspect in suspects:
            giver.forget(ledger.meeting(meeting.id), [suspect.plan], orders[suspect.order].id, within)
    else:
        ledger.add(doubts.erasing(doubt))


def forgets_of(meeting: Meeting) -> list[Forget]:
    """Returns the meeting's erasures, each before the parts and the verdicts that belong to it."""
    return [order for order in meeting.orders if isinstance(order, Forget)]


class Sought(NamedTuple):
    """What a search of the archive looks for."""

    streams: Sequence[str]  # the moments in which these speak are destroyed
    doubted: Sequence[str] = ()  # these are only withheld, even if they share a plan id with those
    is_an_order: bool = False  # and no part of one, or verdict. Only an order judges remarks, and takes the room track.


def sought_by(meeting: Meeting, forget: Forget) -> Sought:
    """Returns what the search for that fact looks for. Nameless remarks in doubt may be anybody's, and are left out."""
    listed = [voice.stream for voice in meeting.all(Voice)]
    streams = [stream for stream in listed if plan_id_of(stream) in forget.plans]
    if forget.within is None:
        plans = {suspect.plan for suspect in meeting.where(Suspect, "order", forget.id)}
        doubted = [stream for stream in listed if plan_id_of(stream) in plans and not is_nameless(stream)]
        return Sought(streams, doubted, is_an_order=True)
    if forget.is_a_verdict:
        return Sought(streams)
    named = [stream for stream in streams if label_of(take_of(stream)) == label_of(forget.within[0])]
    return Sought(named, [stream for stream in streams if stream not in named])


def new_suspects(
    verdicts: Verdicts, talkers: Iterable[Talker], forget: Forget, alike: Collection[str] = ()
) -> list[Suspect]:
    """Returns the doubts that have turned up since that erasure was given, of streams from before it.

    They are of unnamed talkers whom a link or a search (`alike`) joins to the erased one, and of the nameless remarks
    that nobody has cleared.
    """
    ledger = verdicts.ledger
    meeting = ledger.meeting(forget.meeting)
    order = meeting.moment_of(forget)
    known = {suspect.plan for suspect in meeting.all(Suspect) if suspect.order in (forget.id, order.id)}
    if not (forget.plans or known):
        return []
    known.update(plan for talker in talkers if talker.name for plan in talker.plans)
    for other in meeting.all(Forget):
        reach = meeting.moment_of(other)
        if reach == order or reach.has_seen(order):  # an earlier erasure has not taken what its talker said since
            known.update(other.plans)
    joined = linked({*forget.plans}, meeting.all(Link))
    joined.update(plan_id_of(stream) for stream in alike if not is_nameless(stream))
    began = dict.fromkeys(alike, -math.inf) | {voice.stream: voice.began_at for voice in meeting.all(Voice)}
    found = list[Suspect]()
    for stream, at in began.items():
        plan, piece = plan_id_of(stream), verdicts.take(take_of(stream)).piece_at(at)
        if plan < 0 or plan in known:
            continue
        if (piece.listen and piece.listen.has_seen(order)) or at >= ledger.ceiling(order, piece.term):
            continue
        if plan in joined or _may_be_anybodys(meeting, forget, stream):
            found.append(Suspect(meeting.id, forget.id, plan))
    return found


def _may_be_anybodys(meeting: Meeting, forget: Forget, stream: str) -> bool:
    """Returns whether it is a nameless remark that staff have given to nobody, and that nothing has cleared."""
    if not is_nameless(stream):
        return False
    plan = plan_id_of(stream)
    if any(link.merge and not is_nameless(str(link.into)) for link in meeting.where(Link, "plan", plan)):
        return False
    for other in meeting.all(Forget):
        is_of_the_same_talker = bool(forget.plans) and {*other.plans} >= {*forget.plans}
        if is_of_the_same_talker or meeting.moment_of(other) == meeting.moment_of(forget):
            releases = meeting.where(Release, "cause", Suspect(meeting.id, other.id, plan).id)
            if any(release.take == take_of(stream) for release in releases):
                return False
    return True


def deletion_of(verdicts: Verdicts, streams: Mapping[str, Moment]) -> dict[str, Moments]:
    """Returns, by stream, all that goes if those spans of those streams are deleted.

    The room track has the same voice. A gateway files under its own take whatever its predecessor had not stored, so
    the track of those moments goes in every take that was recorded by the same order to listen.
    """
    found = {stream: Moments([span]) for stream, span in streams.items()}
    for stream, span in streams.items():
        if not (own := take_of(stream)):  # format 2 had no room track
            continue
        places = {own: Moments([span])}
        for piece in verdicts.take(own).pieces_in(*span):
            for take, other in verdicts.pieces_of(piece.meeting):
                if take.id and other.listen == piece.listen:
                    shared = Moments([span]) & [piece.span] & [other.span]
                    places[take.id] = places.get(take.id, Moments()) | shared
        for take_id, its in places.items():
            found[room_track_of(take_id)] = found.get(room_track_of(take_id), Moments()) | its
    return found
