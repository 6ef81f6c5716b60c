"""What is to be erased from a meeting, and what stands between that and a tombstone, which cannot be taken back."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from micmesh.archive.moments import Moment, Moments
from micmesh.archive.spans import Span
from micmesh.events import plan_id_of
from micmesh.protocol.messages import ListeningState
from micmesh.terms import began_at, term_of


class Erasure(Struct, frozen=True, omit_defaults=True):
    start: float
    stop: float
    stream: str | None = None  # None: every stream
    is_voice: bool = False  # the moments in which that stream's talker spoke must go too, and are yet to be found
    is_guess: bool = False  # it rests only on a recognised voice, or on a mute that the proxy presumed
    is_missed: bool = False  # nobody ordered it: the room may have listened after a mute or a close
    is_confirmed: bool = False  # it was in doubt, and a person has said that it is right
    is_whole_pause: bool = False  # by a gateway's order, so later orders do not cut it short
    reckoned_from: float = 0.0  # the room's clock has stepped since, so this may hold an earlier meeting's sound

    @property
    def needs_a_sign(self) -> bool:
        """Of the gateway, since it would take whatever the room has heard by another proxy's order."""
        return self.stream is None and not (self.is_guess or self.is_confirmed)


class Doubt(Struct, frozen=True):
    """Sound that is withheld, and kept, until a person says whether it is to go."""

    erasure: Erasure
    why: str

    @property
    def id(self) -> str:
        """A verdict names it, and so decides nothing that has been added since a person looked."""
        return hashlib.blake2b(msgspec.json.encode(self.erasure), digest_size=4).hexdigest()

    def __str__(self) -> str:
        whose = f"stream {self.erasure.stream}" if self.erasure.stream else "sound"
        return f"{whose} from {Span(self.erasure.start, self.erasure.stop)} {self.why}"


class BlindSpan(Struct):
    """From the last time that a proxy's folder knew of, until the proxy that started with it heard from the room.

    Either the proxy was down, or the folder is a backup and the room held other meetings meanwhile.
    """

    start: float
    revision: int  # of the meeting, as the folder had it
    streams: list[str]  # those that surely are the meeting's own
    was_open: bool = False  # the meeting, as the folder had it
    stop: float | None = None  # None until a gateway has told the time
    witnessed: int | None = None  # the revision that the first gateway to answer held; 0 is no evidence
    is_checked: bool = False  # against the archive's register
    is_misdated: bool = False  # the meeting's orders in it were dated by a guess, and may be of any time in it
    missed_stop: tuple[int, float] | None = None  # the folder's last, with its revision, if it may have been missed
    is_anothers: bool = False  # this proxy ran, but the room has obeyed another
    own_from: float | None = None  # the streams of terms that began since then are the meeting's own too

    @property
    def is_vouched(self) -> bool:
        """Neither the archive nor the gateway has told of another meeting, and the gateway would have heard of one."""
        return 0 < (self.witnessed or 0) <= self.revision

    @property
    def is_cleared(self) -> bool:
        return self.is_vouched and self.is_checked and self.stop is not None

    def precedes(self, state: ListeningState, at: float) -> bool:
        """Whether the order of that state and time was given after the folder was read. A guessed time cannot tell."""
        return at > self.start and not (self.is_misdated and state.stop is None and state.revision == self.revision)


class Unsure(NamedTuple):
    """A span in which only these streams, and those that go on from them, are known to be a meeting's to erase."""

    start: float
    stop: float
    streams: Sequence[str] | None  # None: all are, but the clock is in doubt, so the span may hold others later
    why: str
    own_from: float | None = None  # the streams of terms that began since then are known too

    def knows(self, stream: str) -> bool:
        is_named = self.streams is None or plan_id_of(stream) in map(plan_id_of, self.streams)
        return is_named or (self.own_from is not None and began_at(term_of(stream)) >= self.own_from)

    def part_of(self, erasure: Erasure) -> Erasure:
        return replace(erasure, start=max(erasure.start, self.start), stop=min(erasure.stop, self.stop))

    def met(self, erasures: Iterable[Erasure]) -> list[Erasure]:
        """Those that would take more in some of it than the streams that are known."""
        near = (it for it in erasures if max(it.start, self.start) < min(it.stop, self.stop) and not it.is_confirmed)
        if self.streams is None:
            return [it for it in near if it.is_missed and it.stream is None]
        return [it for it in near if it.stream is None or not self.knows(it.stream)]


def narrowed(
    erasures: Iterable[Erasure], unsure: Unsure, heard: Mapping[str, Moment]
) -> tuple[list[Erasure], list[Doubt]]:
    """Within that span, which they all meet, each names its streams and can cover no others. Other sound is a doubt.

    `heard` is from when to when the archive has sound of each stream in the span.
    """
    kept, doubts = list[Erasure](), list[Doubt]()
    for erasure in erasures:
        within = unsure.part_of(erasure)
        around = replace(erasure, stop=within.start), replace(erasure, start=within.stop)
        found = {stream for stream, (first, last) in heard.items() if first < within.stop and last > within.start}
        found &= {erasure.stream} if erasure.stream else found
        named = {it for it in found if unsure.knows(it)}
        kept += [it for it in around if it.start < it.stop]
        kept += [
            replace(within, stream=stream) for stream in sorted(named.union(unsure.streams or ())) if not erasure.stream
        ]
        if others := [heard[it] for it in found - named]:
            doubts += [Doubt(it, unsure.why) for it in _cut_at_silences(within, others)]
    return kept, doubts


def _cut_at_silences(erasure: Erasure, sounds: Iterable[Moment]) -> list[Erasure]:
    """No stream goes on from one meeting into the next. So each part has one meeting's sound, and its own verdict."""
    cuts = [(stop + start) / 2 for (_, stop), (start, _) in pairwise(Moments(sounds).spans)]
    return [replace(erasure, start=start, stop=stop) for start, stop in pairwise([erasure.start, *cuts, erasure.stop])]
