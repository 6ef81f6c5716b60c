"""Lays an export's frames out in time: a track for each stream, another for its clear signal, and the provenance."""

import re
from collections import defaultdict, deque
from collections.abc import Iterable
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec.structs import replace

from micmesh.archive.spans import Kept, Span
from micmesh.archive.tracks import Track
from micmesh.common import InputError
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.events import RATE_HZ, Event, Frame, labels
from micmesh.gate import LOOK_AHEAD, Gate, muted
from micmesh.stitching import Forks, Stitcher

_PROVENANCE = b'%b,"saved_on":%b,"first_sample":%d,"trimmed":%d}\n'
_UNJUDGED = 0.5
_encode = msgspec.json.Encoder().encode


class Layout:
    def __init__(
        self,
        span: Span,
        stitcher: Stitcher,
        folder: Path,
        provenance: BinaryIO,
        *,
        gated: bool,
        clear: bool,
        both: bool,
    ) -> None:
        """The `tracks` are of the clear signal if `clear`. With `both`, so are the `clear_tracks`."""
        self.tracks: dict[str, Track] = {}
        self.clear_tracks = {} if both and not clear else self.tracks
        self._start, self._limit = span.start, round((span.stop - span.start) * RATE_HZ)
        self._stitcher = stitcher
        self._folder = folder
        self._provenance = provenance
        self._is_gated, self._is_clear = gated, clear
        self._forks, self._forked = Forks(), defaultdict[str, deque[Kept]](deque)
        self._gates = defaultdict[str, Gate](Gate)
        self._gated = defaultdict[str, deque[tuple[Kept, bool]]](deque)  # with whether each repeats a moment

    def push(self, kept: Kept) -> None:
        self._forked[kept.frame.stream].append(kept)
        self._stitch(self._forks.push(kept.frame))

    def flush(self) -> None:
        self._stitch(self._forks.flush())
        for held in self._gated.values():
            while held:
                self._place(*held.popleft())

    def _stitch(self, due: Iterable[Event]) -> None:
        for frame in due:
            if isinstance(frame, Frame):
                held = self._gated[stream := frame.stream]
                held.append((self._forked[stream].popleft(), self._stitcher.push(frame) is None))
                self._gates[stream].announce(frame)
                if len(held) > LOOK_AHEAD * self._is_gated:
                    self._place(*held.popleft())

    def _place(self, kept: Kept, is_repeat: bool) -> None:
        _, before, gain = self._gates[stream := kept.frame.stream].judge()
        if not self._is_gated:
            before = gain = 1.0
        frame = muted(kept.clear() if self._is_clear else kept.frame, before, gain)
        track = self.tracks.get(stream) or self._new_track(stream)
        written, due = track.length, round((frame.captured_at - self._start) * RATE_HZ)
        at = track.add(frame, due, self._limit)
        if is_repeat:
            track.repeats.append(range(max(at, written), track.length))
        if frame.degraded and frame.is_anybodys:
            track.unsure.append(range(max(at, written), track.length))
        elif frame.active > _UNJUDGED:
            goes_on = track.spoken and track.spoken[-1].stop == at
            track.spoken.append(range(track.spoken.pop().start if goes_on else at, track.length))
        self._provenance.write(_PROVENANCE % (labels(frame)[:-1], _encode(kept.saved.on), at, max(written - at, 0)))
        if (before or gain) and (twin := self.clear_tracks[stream]) is not track:
            if kept.coded_clear is not None:
                frame = muted(replace(frame, audio=pcm_of(kept.coded_clear)), before, gain)
            twin.put(frame.audio, at, max(at, written), track.length)

    def _new_track(self, stream: str) -> Track:
        if not re.fullmatch(r"[0-9][a-z0-9-]{0,63}", stream):  # it names a file, and any gateway may write it
            raise InputError(f"the archive has a stream {stream!r}, which no true gateway would have made")
        track = self.tracks[stream] = Track(self._folder / f"{stream}.pcm")
        if self.clear_tracks is not self.tracks:
            twin = self.clear_tracks[stream] = Track(self._folder / f"{stream}.clear.pcm")
            twin.repeats, twin.overheard, twin.unsure = track.repeats, track.overheard, track.unsure
        return track
