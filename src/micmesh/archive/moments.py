"""When a talker spoke. Every microphone hears everyone, so to erase a voice is to erase those moments of the room."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import chain, pairwise
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from micmesh.archive.likeness import Likeness, one_may_have_said, voiced
from micmesh.archive.summary import FRAME_S
from micmesh.events import RATE_HZ, End, Frame, SameTalker, Talkers, is_nameless, plan_id_of
from micmesh.gate import faded_percent
from micmesh.orders.erasing import AFTER_S, BEFORE_S, Sought
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.talkers import Run, run_of
from micmesh.terms import follows_a_rest

_MAY_SPEAK = 0.1  # of a frame's `active`; journal/erasure.md has what this and the margins cost and save
_UNJUDGED = 0.5  # exactly this says that nobody knows
_SURE = 0.7  # a neighbour's speech reaches 0.6
_LEAST_DOUBT_S = 0.3  # a shorter run of such frames, as when the radio drops one, cannot hold a remark
_VOICE_FRAMES = round(30 / FRAME_S)  # of a talker's speech, for their voiceprint
_UNLINKED_FRAMES = round(2 / FRAME_S)  # with less speech, the mesh links a talker to nobody
_JOINED_WITHIN_S = 0.5
_SAME_TIME_S = 0.03  # `captured_at` jitters, so a shorter gap is none
_JAM_LULLS_S = 5.0  # in a jam, heads are heard now and then
_SAVING_LAGS_S = 5.0  # one stream may be saved so far behind another


class Speech(Struct):
    streams: list[str]
    moments: list[Moment]
    own_s: float  # for how long the talker speaks within them
    others_s: float  # and everyone else, added up
    spoken: list[Moment] = []  # the part of the moments that their own frames show
    linked: list[str] = []  # other streams that may be theirs by the voice, which can be wrong
    guessed: list[Moment] = []  # the part of the moments that nobody has judged, or that follows an unsaved end
    remarks: dict[str, Moment] = {}  # those of `linked` that are short, from the first speech of each to its last
    cleared: list[str] = []  # nameless streams that are another's
    suspected: list[Moment] = []  # when the streams speak that the order only withholds


class _Heard(NamedTuple):
    seq: int
    start: float
    stop: float
    active: float
    degraded: bool


class SpeechFinder:
    def __init__(self) -> None:
        self._frames = defaultdict[str, list[_Heard]](list)
        self._speech = defaultdict[Run, list[Frame]](list)  # the first, or all of a nameless stream
        self._references = defaultdict[Run, set[int]](set)  # of all their speech
        self._last_seqs: dict[str, int] = {}  # of the streams that have ended
        self._lost: list[Moment] = []

    @property
    def streams(self) -> list[str]:
        return list(self._frames)

    def receive(self, frame: Frame) -> None:
        stop, run = frame.captured_at + frame.samples / RATE_HZ, run_of(frame.stream)
        active = 1.0 if (is_a_remark := is_nameless(frame.stream)) else frame.active
        self._frames[frame.stream].append(_Heard(frame.seq, frame.captured_at, stop, active, frame.degraded))
        if active > _UNJUDGED and frame.audio:
            self._references[run].add(frame.reference)
            if is_a_remark or len(self._speech[run]) < _VOICE_FRAMES:
                self._speech[run].append(frame)

    def lose(self, start: float, stop: float) -> None:
        """Saved sound of that time is missing, and may be restored. Nobody can say who spoke in it."""
        self._lost.append((start - 2 * FRAME_S, stop + 2 * FRAME_S))

    def end(self, end: End) -> None:
        self._last_seqs[end.stream] = end.seq

    def speech_of_talker(
        self,
        sought: Sought,
        start: float,
        stop: float,
        talkers: Talkers,
        erased: Iterable[Moment],
        disowned: Iterable[Moment] = (),
    ) -> Speech:
        """The archive may have more streams of theirs than these, as from a gateway that was cut off.

        Those that go on from them under one plan id are theirs. Those that only a link gives to them may not be.
        A short remark may be anybody's, unless its voice says otherwise.
        """
        theirs, doubted_runs = self._going_on_from(sought), {*map(run_of, sought.doubted)}
        voices = {*map(talkers.of, [*sought.streams, *theirs])}
        others = [stream for stream in self._frames if stream not in theirs]
        suspects = [stream for stream in others if run_of(stream) in doubted_runs]
        alike = {*self._remarks_like(sought, others, talkers)} if sought.is_an_order else set()
        linked = [stream for stream in others if talkers.of(stream) in voices or stream in alike or stream in suspects]
        cleared = [stream for stream in others if sought.is_an_order and is_nameless(stream) and stream not in linked]
        remarks = {stream: (spans[0][0], spans[-1][1]) for stream in alike if (spans := self._speaking([stream]).spans)}
        suspected = (_with_margins(self._turns(suspects)[0]) & [(start, stop)]).spans if suspects else []
        found = self.speech_of(theirs, start, stop, talkers.takeovers, erased, disowned)
        return replace(found, linked=linked, remarks=remarks, cleared=cleared, suspected=suspected)

    def voices(self, sought: Sought) -> list[Likeness]:
        """Returns the voice of the sought streams, and one for each run in doubt, since those may be several people."""
        runs = sorted({run_of(stream) for stream in sought.doubted if not is_nameless(stream)})
        found = [likeness for run in runs if (likeness := self._likeness([run])).has_a_voice]
        if sought.streams:
            found.append(self._likeness({*map(run_of, self._going_on_from(sought))}))
        return found

    def _going_on_from(self, sought: Sought) -> list[str]:
        """Returns the streams that it has heard with a sought plan id, but for the runs in doubt."""
        plan_ids, apart = {*map(plan_id_of, sought.streams)}, {*map(run_of, sought.doubted)}
        return [stream for stream in self._frames if plan_id_of(stream) in plan_ids and run_of(stream) not in apart]

    def speech_of(
        self,
        streams: Collection[str],
        start: float,
        stop: float,
        takeovers: Iterable[SameTalker] = (),
        erased: Iterable[Moment] = (),
        disowned: Iterable[Moment] = (),
    ) -> Speech:
        """The moments in which these streams' talker may have spoken.

        After a fault, frames reach the archive late and in any order. So a moment also counts if nothing of it is saved
        yet, or if it is missing from among the talker's own frames. A takeover shows how long a stream was,
        even if none of it was saved. But where their frames have been `erased` before, or after their stream's end,
        their absence shows nothing. What nobody has judged is only guessed, so that a person decides.
        A person also decides on what staff have `disowned`, so the seconds leave that out.
        """
        links = {link.stream: link for link in takeovers}
        saved = _times(it for frames in self._frames.values() for it in frames).spans
        unsaved = Moments((one[1], other[0]) for one, other in pairwise([(start, start), *saved, (stop, stop)]))
        found, tracks = list(unsaved.spans), defaultdict[int, list[Moment]](list)
        whole_until, succeeded = set[float](), {it.earlier for it in links.values()}
        rested_until = set[float]()
        for stream in self._frames.keys() & set(streams):
            frames = self._frames[stream]
            seq, first, last, *_ = min(frames)
            found.append((first - (seq + self._unsaved_before(stream, links)) * (last - first), first))
            if stream not in succeeded:
                whole_until.update(it[2] for it in frames if it[0] == self._last_seqs.get(stream))
            if follows_a_rest(stream):
                rested_until.add(first)
            tracks[plan_id_of(stream)] += [it[1:3] for it in frames]
        tails, rests, headless = list[Moment](), list[Moment](), self._headless(self._frames.keys() - set(streams))
        for track in (Moments(times, _SAME_TIME_S).spans for times in tracks.values()):
            for (_, ended_at), (began_at, _) in pairwise(track):
                is_a_rest = ended_at in whole_until and began_at in rested_until
                (rests if is_a_rest else found).append((ended_at, began_at))
            last = track[-1][1]
            rests += self._rest_of_its_jam(streams, last, headless)
            saving_stops = min((first for first, until in unsaved.spans if until > last), default=stop)
            tails += [(last, saving_stops)] if saving_stops < last + _SAVING_LAGS_S and last not in whole_until else []
        judged, unjudged = self._turns(streams)
        unjudged += headless & rests  # only a head's word opens their next stream, so they may have spoken unseen
        # Others' sound between two holes is no pause in their speech.
        spoken = (_with_margins(judged) & [(start, stop)]).spans
        gone = [(first - FRAME_S, last + FRAME_S) for first, last in erased]
        found = [*(Moments(found) - gone - self._lost), *spoken]
        destroyed = Moments(found)
        doubted = _with_margins(it for it in unjudged if (destroyed & [it]).spans != [it])
        guessed = ((((Moments(tails + self._lost) - gone) | doubted) - found) & [(start, stop)]).spans
        moments = Moments(((max(first, start), min(last, stop)) for first, last in found + guessed), _SAME_TIME_S)
        destroyed -= disowned
        speech_s = {
            stream: sum(it.stop - it.start for it in frames if it.active > _UNJUDGED and destroyed.overlap(*it[1:3]))
            for stream, frames in self._frames.items()
        }
        own_s = sum(seconds for stream, seconds in speech_s.items() if stream in streams)
        others_s = sum(speech_s.values()) - own_s
        return Speech(sorted(streams), moments.spans, round(own_s, 1), round(others_s, 1), spoken, guessed=guessed)

    def _turns(self, streams: Collection[str]) -> tuple[list[Moment], list[Moment]]:
        """When a talker's frames show them to speak, and the runs in which they may, for a person to decide.

        A head half takes a neighbour for its talker, so such a frame destroys nobody else's speech. In a nameless
        remark it counts for nothing, since the voice decides there.
        """
        others = self._frames.keys() - {*streams}
        remarks, anothers = self._speaking(filter(is_nameless, others)), self._speaking(others)
        frames = [it for stream in streams for it in _as_judged(sorted(self._frames.get(stream, ())))]
        sure = _times(it for it in frames if it.active >= _SURE)
        unsure = [it for it in frames if _MAY_SPEAK <= it.active < _SURE]
        unsure = [it for it in unsure if it.degraded or it.active > _UNJUDGED or it.start not in remarks]
        unjudged = _times(it for it in unsure if it.active == _UNJUDGED)
        unjudged -= _times(it for it in frames if it.active != _UNJUDGED)  # a takeover repeats some
        outages = Moments(it for it in unjudged if it[1] - it[0] >= _LEAST_DOUBT_S)
        runs, turns = Moments(_times(unsure), _JOINED_WITHIN_S), _with_margins(sure)
        apart = (it for it in runs if not turns.overlap(*it) and anothers.overlap(it[0] - BEFORE_S, it[1] + AFTER_S))
        shared = Moments([*apart, *(it for it in runs if outages.overlap(*it))])
        alone = [it[1:3] for it in unsure if it.active != _UNJUDGED and it.start not in shared]
        likely = (outages | _times(it for it in unsure if it.active > _UNJUDGED)) - turns
        return [*sure, *alone], [it for it in shared if likely.overlap(*it)]

    def _headless(self, streams: Collection[str]) -> Moments:
        """Returns when any of these talkers' streams was a bare microphone that nobody judged, as in a jam."""
        named = (sorted(self._frames[stream]) for stream in streams if not is_nameless(stream))
        frames = chain.from_iterable(map(_as_judged, named))
        runs = _times(frame for frame in frames if frame.degraded and frame.active == _UNJUDGED)
        return Moments(run for run in runs if run[1] - run[0] >= _LEAST_DOUBT_S)

    def _rest_of_its_jam(self, streams: Collection[str], ended_at: float, headless: Moments) -> list[Moment]:
        """Returns what is left of a jam, if the last of these streams ended in it, as one that it has spent does."""
        frames = (frame for stream in streams for frame in self._frames.get(stream, ()))
        if not any(frame.degraded and frame.stop == ended_at for frame in frames):
            return []
        jams = Moments(headless, _JAM_LULLS_S)
        return [(ended_at, stop) for start, stop in jams if start - _LEAST_DOUBT_S < ended_at < stop]

    def _speaking(self, streams: Iterable[str]) -> Moments:
        return _times(it for stream in streams for it in self._frames.get(stream, ()) if it.active > _UNJUDGED)

    def _remarks_like(self, sought: Sought, candidates: Collection[str], talkers: Talkers) -> Iterator[str]:
        """The nameless streams that nothing clears, and the talkers of a few words who sound like the erased one."""
        runs_of, plans_of = defaultdict[int, set[Run]](set), defaultdict[str, set[int]](set)
        for stream in self._frames:
            runs_of[plan_id_of(stream)].add(run_of(stream))
            plans_of[talkers.of(stream)].add(plan_id_of(stream))
        frames_of = {plan: sum(len(self._speech[run]) for run in runs) for plan, runs in runs_of.items()}
        long = [plans for plans in plans_of.values() if sum(frames_of[plan] for plan in plans) >= _UNLINKED_FRAMES]
        known = {plan for plans in long for plan in plans if not is_nameless(str(plan))}
        turns = self._speaking(stream for stream in self._frames if plan_id_of(stream) in known)
        theirs, unsure = self.voices(sought), {*map(plan_id_of, [*sought.streams, *sought.doubted])}
        others = [
            self._likeness([run for plan in plans for run in runs_of[plan]])
            for plans in long
            if plans <= known and plans.isdisjoint(unsure)
        ]
        for stream in candidates:
            if plan_id_of(stream) in known or (stream in sought.doubted and not is_nameless(stream)):
                continue
            speech = voiced([frame for run in sorted(runs_of[plan_id_of(stream)]) for frame in self._speech[run]])
            is_over_another = any(frame.captured_at in turns for frame in speech)
            verdict = one_may_have_said(theirs, speech, others, is_over_another=is_over_another)
            if verdict or (is_nameless(stream) and (verdict is None or not self._is_whole(stream))):
                yield stream

    def _likeness(self, runs: Collection[Run]) -> Likeness:
        in_order = sorted((run for run in self._speech if run in runs), key=lambda run: run[0])
        speeches = (voiced(self._speech[run]) if is_nameless(str(run[0])) else self._speech[run] for run in in_order)
        return Likeness([*chain(*speeches)][:_VOICE_FRAMES], {node for run in runs for node in self._references[run]})

    def _is_whole(self, stream: str) -> bool:
        return len({it.seq for it in self._frames[stream]}) - 1 == self._last_seqs.get(stream)

    def _unsaved_before(self, stream: str, links: Mapping[str, SameTalker]) -> int:
        """The frames of the streams that it took over from, back to one of which something is saved."""
        frames = 0
        while (link := links.get(stream)) and (stream := link.earlier) not in self._frames:
            frames += link.from_seq or 0
        return frames


def _as_judged(frames: Iterable[_Heard]) -> Iterator[_Heard]:
    """In an outage `active` only fades from the last judgement, and a head that is just back has lost the thread.

    A stream's first words fade too, but the coordinator has judged those.
    """
    before, are_first_words, unjudged_s, back_at = 100, True, 0.0, -math.inf
    for it in frames:
        is_faded = it.degraded and round(100 * it.active) == faded_percent(before)
        before, are_first_words = round(100 * it.active), are_first_words and is_faded
        unjudged_s = (unjudged_s + it.stop - it.start) * (is_faded and not are_first_words)
        back_at = it.stop + _LEAST_DOUBT_S if unjudged_s >= _LEAST_DOUBT_S else back_at
        yield it._replace(active=min(it.active, _UNJUDGED)) if unjudged_s or it.start < back_at else it


def _times(frames: Iterable[_Heard]) -> Moments:
    return Moments((it[1:3] for it in frames), _SAME_TIME_S)


def _with_margins(spans: Iterable[Moment]) -> Moments:
    return Moments(((first - BEFORE_S, last + AFTER_S) for first, last in spans), _JOINED_WITHIN_S)
