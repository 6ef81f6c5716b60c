"""When a talker spoke. Every microphone hears everyone, so to erase a voice is to erase those moments of the room."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from itertools import pairwise

from msgspec import Struct
from msgspec.structs import replace

from micmesh.archive.summary import FRAME_S
from micmesh.events import RATE_HZ, End, Frame, SameTalker, Talkers, is_nameless, plan_id_of
from micmesh.orders.spans import Moment, Moments

_MAY_SPEAK = 0.1  # of a frame's `active`; journal/erasure.md has what this and the margins cost and save
_SPEAKS = 0.5
BEFORE_S, AFTER_S = 0.5, 0.5
_JOINED_WITHIN_S = 0.5
_SAME_TIME_S = 0.03  # `captured_at` jitters, so a shorter gap is none
_SAVING_LAGS_S = 5.0  # one stream may be saved so far behind another


class Speech(Struct):
    streams: list[str]
    moments: list[Moment]
    own_s: float  # for how long the talker speaks within them
    others_s: float  # and everyone else, added up
    spoken: list[Moment] = []  # the part of the moments that their own frames show
    linked: list[str] = []  # other streams that were taken for theirs by the voice, which can be wrong, or are nameless
    guessed: list[Moment] = []  # the part of the moments that follows a stream of theirs whose end is not saved


class SpeechFinder:
    def __init__(self) -> None:
        self._frames = defaultdict[str, list[tuple[int, float, float, float]]](list)  # seq, start, stop and `active`
        self._last_seqs: dict[str, int] = {}  # of the streams that have ended

    @property
    def streams(self) -> list[str]:
        return list(self._frames)

    def receive(self, frame: Frame) -> None:
        stop = frame.captured_at + frame.samples / RATE_HZ
        self._frames[frame.stream].append((frame.seq, frame.captured_at, stop, frame.active))

    def end(self, end: End) -> None:
        self._last_seqs[end.stream] = end.seq

    def speech_of_talker(
        self, streams: Collection[str], start: float, stop: float, talkers: Talkers, erased: Iterable[Moment]
    ) -> Speech:
        """The archive may have more streams of theirs than these, as from a gateway that was cut off.

        Those that go on from them under one plan id are theirs. Those that only a link gives to them may not be.
        One that no plan named may be anybody's.
        """
        plan_ids, voices = set(map(plan_id_of, streams)), set(map(talkers.of, streams))
        theirs = [it for it in self._frames if plan_id_of(it) in plan_ids]
        voices |= set(map(talkers.of, theirs))
        linked = [it for it in self._frames if it not in theirs and (talkers.of(it) in voices or is_nameless(it))]
        return replace(self.speech_of(theirs, start, stop, talkers.takeovers, erased), linked=linked)

    def speech_of(
        self,
        streams: Collection[str],
        start: float,
        stop: float,
        takeovers: Iterable[SameTalker] = (),
        erased: Iterable[Moment] = (),
    ) -> Speech:
        """The moments in which these streams' talker may have spoken.

        After a fault, frames reach the archive late and in any order. So a moment also counts if nothing of it is saved
        yet, or if it is missing from among the talker's own frames. A takeover shows how long a stream was,
        even if none of it was saved. But where their frames have been `erased` before, or after their stream's end,
        their absence shows nothing.
        """
        links = {link.stream: link for link in takeovers}
        saved = Moments((it[1:3] for frames in self._frames.values() for it in frames), _SAME_TIME_S).spans
        unsaved = Moments((one[1], other[0]) for one, other in pairwise([(start, start), *saved, (stop, stop)]))
        spoken, found, tracks = list[Moment](), list(unsaved.spans), defaultdict[int, list[Moment]](list)
        whole_until, succeeded = set[float](), {it.earlier for it in links.values()}
        for stream in self._frames.keys() & set(streams):
            frames = self._frames[stream]
            spoken += [(first - BEFORE_S, last + AFTER_S) for _, first, last, active in frames if active >= _MAY_SPEAK]
            seq, first, last, _ = min(frames)
            found.append((first - (seq + self._unsaved_before(stream, links)) * (last - first), first))
            if stream not in succeeded:
                whole_until.update(it[2] for it in frames if it[0] == self._last_seqs.get(stream))
            tracks[plan_id_of(stream)] += [it[1:3] for it in frames]
        tails = list[Moment]()
        for track in (Moments(times, _SAME_TIME_S).spans for times in tracks.values()):
            found += [(one[1], other[0]) for one, other in pairwise(track)]
            last = track[-1][1]
            saving_stops = min((first for first, until in unsaved.spans if until > last), default=stop)
            tails += [(last, saving_stops)] if saving_stops < last + _SAVING_LAGS_S and last not in whole_until else []
        # Others' sound between two holes is no pause in their speech.
        spoken = (Moments(spoken, _JOINED_WITHIN_S) & [(start, stop)]).spans
        gone = [(first - FRAME_S, last + FRAME_S) for first, last in erased]
        found = [*(Moments(found) - gone), *spoken]
        guessed = ((Moments(tails) - gone - found) & [(start, stop)]).spans
        found += guessed
        moments = Moments(((max(first, start), min(last, stop)) for first, last in found), _SAME_TIME_S)
        speech_s = {
            stream: sum(it[2] - it[1] for it in frames if it[3] >= _SPEAKS and moments.overlap(it[1], it[2]))
            for stream, frames in self._frames.items()
        }
        own_s = sum(seconds for stream, seconds in speech_s.items() if stream in streams)
        others_s = sum(speech_s.values()) - own_s
        return Speech(sorted(streams), moments.spans, round(own_s, 1), round(others_s, 1), spoken, guessed=guessed)

    def _unsaved_before(self, stream: str, links: Mapping[str, SameTalker]) -> int:
        """The frames of the streams that it took over from, back to one of which something is saved."""
        frames = 0
        while (link := links.get(stream)) and (stream := link.earlier) not in self._frames:
            frames += link.from_seq or 0
        return frames
