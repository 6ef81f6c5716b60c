"""Reads a folder as an editor would: puts every track on one timeline, and says why any was left out."""

import math
import os
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from difflib import SequenceMatcher
from itertools import groupby
from pathlib import Path

from micmesh.common import InputError
from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.offline.alignment import Advance
from micmesh.offline.assembly import Clip, assemble, programme_of
from micmesh.offline.files import Stream, decode, files_in
from micmesh.offline.one_clock import Matched
from micmesh.offline.programme import Programme
from micmesh.offline.rates import true_rates
from micmesh.offline.recording import MOST_RECORDINGS, SHORTEST_S, Recording
from micmesh.offline.redundancy import among_channels
from micmesh.offline.retiming import Schedule, retimed
from micmesh.offline.series import COUNTERS, Part, Place, confirmed, suggested
from micmesh.offline.takes import Piece, Take
from micmesh.offline.tape import Scratch
from micmesh.offline.threads import for_each
from micmesh.offline.timeline import timelines, unbroken
from micmesh.offline.tracks import Track, tracks_in

_LEAST_SHARED_S = 5
_MOST_OVERLAP = 2 * RATE_HZ  # of two files of one device
_LIKE_NAMES = 0.6
_MOST_NAMED = 3  # tracks, in a refusal


class Folder:
    """Call `read`, and then `edit`. `tracks` says what became of everything, also after a refusal."""

    def __init__(self, source: Path, scratch: Scratch) -> None:
        self.tracks: list[Track] = []
        self.clips: list[Clip] = []
        self._source, self._scratch = source, scratch
        self._tracks_of: dict[Take, dict[int, Track]] = {}  # in the order of their files
        self._parts: dict[str, Part] = {}
        self._paths: dict[str, tuple[Path, ...]] = {}  # of each file, and of those that are joined to it

    def read(self, advance: Advance) -> None:
        found = [*files_in(self._source)]
        for file, problem in found:
            name = printable(file.name if file == self._source else file.relative_to(self._source))
            self.tracks += [Track(name, name, left_out=problem)] if problem else self._decode(name, file)
            advance(1 / len(found))
        self._leave_out_the_redundant()
        self._make_takes()

    def _decode(self, name: str, file: Path, *sequels: Path) -> list[Track]:
        self._paths[name] = file, *sequels
        if len((decoded := decode(file, self._scratch, *sequels)).streams) == 1:
            ((form, stream),) = decoded.streams.items()
            self._parts[name] = Part(name, (file, *sequels), form, len(stream.channels[0]))
        return tracks_in(decoded, name)

    def _make_takes(self) -> None:
        by_clock = defaultdict[tuple[Stream | None, int], dict[int, Track]](dict)
        for track in self._usable():
            by_clock[track.stream, track.clock][track.channel] = track

        def take_of(clock: tuple[Stream | None, int]) -> Take:
            recordings = {channel: track.recording for channel, track in by_clock[clock].items() if track.recording}
            return Take.of(recordings, self._scratch.tape)

        self._tracks_of = {take: by_clock[clock] for clock, take in for_each(by_clock, take_of).items()}

    def _check_the_channels(self, take: Take) -> None:
        """If they share no clock, each gets its own, as if it were a file.

        Lags that the travel of sound could explain stay, since to take them out costs more than they do.
        """
        if len(take.tracks) < 2 or len(take) < SHORTEST_S * RATE_HZ:
            return
        tracks, matched = [*self._tracks_of[take].values()], Matched.of([*take.tracks.values()], self._scratch.tape)
        if matched.lags_on_one_clock() is not None:
            return
        for index in sorted({piece.device for piece in matched.pieces})[1:]:  # strays stay with the first
            tracks[index].clock = tracks[index].channel

    def edit(self, advance: Advance) -> Programme:
        self._require(len(self._usable()) >= 2)
        found = timelines([*self._tracks_of])
        for counter in COUNTERS:
            found = self._with_series_joined(found, counter)
        for take in self._tracks_of:
            self._check_the_channels(take)
        if any(track.clock for track in self.tracks):
            self._make_takes()
            found = timelines([*self._tracks_of])
        streams = {take: self._first_track(take).stream for take in self._tracks_of}
        stated_hz = {take: stream.form.rate_hz for take, stream in streams.items() if stream}
        if schedules := true_rates(found, stated_hz, self._scratch.tape):
            found = self._put_right(schedules, stated_hz)
        pieces = self._with_devices(self._end_to_end(found))
        if (count := len({it.microphone(channel) for it in pieces for channel in it.take.tracks})) > MOST_RECORDINGS:
            raise InputError(f"{printable(self._source)} holds {count} microphones; give up to {MOST_RECORDINGS}")
        pieces.sort(key=lambda piece: (*_worth(self._first_track(piece.take)), piece.first))
        self.clips, alignment = assemble(pieces, advance)
        for row, clip in enumerate(self.clips):
            self._track_of(clip).rows.append(row)
        for track in self._usable():
            clips = [self.clips[row] for row in track.rows]
            if originals := [it.original for it in clips if it.is_redundant]:
                reason = _redundancy(self._track_of(originals[0]) if originals[0] else None)
                if any(it.recording.spans for it in clips):
                    track.remarks.append(f"the rest is not used: {reason}")
                else:
                    track.left_out = reason
        programme = programme_of(self.clips, alignment)
        self._require((programme.attendance >= 2).sum() >= _LEAST_SHARED_S)
        return programme

    def _with_series_joined(self, found: list[list[Piece]], counter: re.Pattern[str]) -> list[list[Piece]]:
        """Joins all that the names suggest, and then only what the other recordings bear out."""
        places = dict[str, Place]()
        for number, pieces in enumerate(its for its in found if len({piece.take for piece in its}) > 1):
            for piece in sorted(pieces, key=lambda it: it.begins):
                file = self._first_track(piece.take).file
                places[file] = Place(number, places.get(file, piece).begins, piece.ends)
        if not (guesses := suggested([*self._parts.values()], counter, places)):
            return found
        before = self.tracks, self._tracks_of, {**self._parts}, {**self._paths}
        tried = self._join(guesses)
        takes = {self._first_track(take).file: take for take in self._tracks_of}
        heard = [series for series in guesses if series[0].name in takes]
        sure = [it for series in heard for it in confirmed(series, unbroken(takes[series[0].name], tried))]
        if sure == guesses:
            return tried
        self.tracks, self._tracks_of, self._parts, self._paths = before
        return self._join(sure) if sure else found

    def _join(self, series: Sequence[Sequence[Part]]) -> list[list[Piece]]:
        by_file = {file: [*tracks] for file, tracks in groupby(self.tracks, lambda track: track.file)}
        for first, *rest in series:
            by_file[first.name] = self._decode(first.name, *(path for it in (first, *rest) for path in it.paths))
            for track in by_file[first.name]:
                count = len(self._parts[first.name].paths)
                track.remarks.append(f"it is {count} files joined, up to {rest[-1].name}")
            for part in rest:
                del by_file[part.name], self._parts[part.name]
        self.tracks = [replace(track) for tracks in by_file.values() for track in tracks]
        self._leave_out_the_redundant()
        self._make_takes()
        return timelines([*self._tracks_of])

    def _put_right(self, schedules: Mapping[Take, Schedule], stated_hz: Mapping[Take, int]) -> list[list[Piece]]:
        """Returns the timelines at the true rates.

        The moment of a change is known only roughly, so a piece ends there, and the next is put in step by itself.
        """
        seams = {}
        for take, schedule in schedules.items():
            # Sound that was taken for quicker than it is lost its treble at 16 kHz, so it is read again with more.
            factor = math.ceil(1 / min(schedule.ratios))
            finer = self._oversampled(take, factor)
            for channel, track in self._tracks_of[take].items():
                whole = finer[channel]
                track.recording = retimed(whole, schedule.oversampled(factor), self._scratch.tape, 0, len(whole))
                track.remarks.append(_wrong_rate(schedule, stated_hz[take]))
                seams[track] = schedule.seams
        self._make_takes()
        return [
            [part for piece in pieces for part in piece.cut_at(seams.get(self._first_track(piece.take), ()))]
            for pieces in timelines([*self._tracks_of])
        ]

    def _oversampled(self, take: Take, factor: int) -> Mapping[int, Recording]:
        """Returns the take's tracks, decoded again at so many times the usual rate."""
        first = self._first_track(take)
        if factor == 1 or not first.stream:
            return take.tracks
        file, *sequels = self._paths[first.file]
        stream = decode(file, self._scratch, *sequels, oversampling=factor).streams[first.stream.form]
        tracks = {}
        for channel, track in take.tracks.items():
            spans = [range(factor * span.start, factor * span.stop) for span in track.spans]
            tracks[channel] = replace(track, samples=stream.channels[channel - 1], spans=spans)
        return tracks

    def _require(self, is_enough: bool) -> None:
        if not is_enough:
            unused = [track for track in self.tracks if track.left_out]
            raise InputError(
                f"too little is left of {printable(self._source)}: talkers are told apart by where they are, which "
                f"takes two microphones in one room, at the same time, for {_LEAST_SHARED_S} s"
                + "".join(f"; {track.name}: {track.left_out}" for track in unused[:_MOST_NAMED])
            )

    def _usable(self) -> list[Track]:
        return [track for track in self.tracks if not track.left_out]

    def _track_of(self, clip: Clip) -> Track:
        return self._tracks_of[clip.piece.take][clip.channel]

    def _first_track(self, take: Take) -> Track:
        return next(iter(self._tracks_of[take].values()))

    def _leave_out_the_redundant(self) -> None:
        """Tracks of just the same length may be one recorder's, whose mix is plainest before anything is resampled."""
        by_length = defaultdict[int, list[Track]](list)
        for track in sorted(self._usable(), key=_worth):
            by_length[track.length].append(track)
        for tracks in (its for its in by_length.values() if 1 < len(its) <= 2 * MOST_RECORDINGS):
            for index, original in among_channels([it.recording for it in tracks if it.recording]).items():
                tracks[index].left_out = _redundancy(None if original is None else tracks[original])

    def _end_to_end(self, found: Sequence[list[Piece]]) -> list[Piece]:
        """If all devices were stopped together, no sound joins what came before and after. File names give the order.

        A timeline belongs to the meeting if it has several microphones, some of a kind that the main one has too.
        """

        def microphones(pieces: list[Piece]) -> int:
            return sum(len(take.tracks) for take in {piece.take for piece in pieces})

        def forms(pieces: list[Piece]) -> set[object]:
            return {stream.form for it in pieces if (stream := self._first_track(it.take).stream)}

        def weight(pieces: list[Piece]) -> tuple[bool, bool, float]:
            """One stereo file may well be a record."""
            is_room = microphones(pieces) > 2 or len({piece.take for piece in pieces}) > 1
            return is_room, microphones(pieces) > 1, sum((it.stop - it.first) * len(it.take.tracks) for it in pieces)

        main, takes, joined = max(found, key=weight), [*self._tracks_of], list[Piece]()
        for pieces in sorted(found, key=lambda its: min(takes.index(piece.take) for piece in its)):
            tracks = [track for take in {piece.take for piece in pieces} for track in self._tracks_of[take].values()]
            if microphones(pieces) < 2 or not (weight(pieces)[0] or forms(pieces) & forms(main)):
                for track in tracks:
                    track.left_out = "its sound is in no other recording"
                continue
            for track in tracks if joined else ():
                track.remarks.append("it shares no sound with the files before it, and is put straight after them")
            ends = max((piece.ends for piece in joined), default=0)
            joined += [piece.later(ends) for piece in pieces]
        self._require(bool(joined))
        return joined

    def _with_devices(self, pieces: Sequence[Piece]) -> list[Piece]:
        """Each of a recorder's clocks is a device. Only some of its files may have channels that are out of step."""
        tracks = {piece.take: self._first_track(piece.take) for piece in pieces}
        firsts: dict[Stream | None, Take] = {}  # the take that stands for each stream
        for take in self._tracks_of:
            if take in tracks:
                firsts.setdefault(tracks[take].stream, take)
        recorders = self._recorders([replace(piece, take=firsts[tracks[piece.take].stream]) for piece in pieces])
        clocks = {take: (recorders[firsts[track.stream]], track.clock) for take, track in tracks.items()}
        devices = {clock: device for device, clock in enumerate(sorted({*clocks.values()}))}
        return [replace(piece, device=devices[clocks[piece.take]], recorder=clocks[piece.take][0]) for piece in pieces]

    def _recorders(self, pieces: Sequence[Piece]) -> dict[Take, int]:
        """Returns each take's. A take goes on from one of the same form that has ended, and has the likest name."""
        takes = [take for take in self._tracks_of if any(piece.take is take for piece in pieces)]
        begins = {take: min(it.begins for it in pieces if it.take is take) for take in takes}
        ends = {take: max(it.ends for it in pieces if it.take is take) for take in takes}

        def kinship(earlier: Take, later: Take) -> float:
            one, other = self._first_track(earlier), self._first_track(later)
            has_ended = ends[earlier] - begins[later] < min(_MOST_OVERLAP, len(earlier) / 4, len(later) / 4)
            if not (has_ended and one.stream and other.stream and one.stream.form == other.stream.form):
                return 0
            return SequenceMatcher(None, one.file, other.file).ratio()

        latest: list[Take] = []  # of each recorder
        recorders: dict[Take, int] = {}
        waiting = sorted(takes, key=begins.__getitem__)
        while waiting:
            together = [take for take in waiting if begins[take] < ends[waiting[0]] - _MOST_OVERLAP] or waiting[:1]
            kin = ((kinship(it, take), recorder, take) for recorder, it in enumerate(latest) for take in together)
            likeness, recorder, take = max(kin, key=lambda each: each[0], default=(0, 0, waiting[0]))
            if likeness < _LIKE_NAMES:
                recorder, take = len(latest), waiting[0]
            latest[recorder : recorder + 1], recorders[take] = [take], recorder
            waiting.remove(take)
        return recorders


def printable(path: Path | str) -> str:
    """A name from another system may be no UTF-8, and any may hold a terminal's control codes."""
    text = os.fsencode(path).decode(errors="backslashreplace")
    return re.sub(r"[\x00-\x1f\x7f-\x9f]", lambda code: f"\\x{ord(code[0]):02x}", text)


def _worth(track: Track) -> tuple[bool, int]:
    """Least for the better of two copies."""
    return not (track.stream and track.stream.is_lossless), -round(track.length / RATE_HZ)


def _wrong_rate(schedule: Schedule, stated_hz: int) -> str:
    if len(schedule.ratios) == 1:
        return f"its sound matches the others' only at {schedule.ratios[0]:.3f} times its stated rate"
    parts = zip(schedule.ratios, schedule.seams, strict=True)
    rates = ", ".join(f"{ratio * stated_hz:.0f} Hz from {seam / RATE_HZ:.0f} s" for ratio, seam in parts)
    return f"it says {stated_hz} Hz, but its sound matches the others' only at {rates}"


def _redundancy(original: Track | None) -> str:
    return f"it is a copy of {original.name}" if original else "it is a mix of other tracks"
