"""What a head runs: blocks from many microphones in, one talker's voice out, with the evidence to judge it by."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np

from micmesh.dsp.stft import BINS, WINDOW_SLOTS, analyse, synthesise
from micmesh.dsp.units import BLOCK, Floats, Samples
from micmesh.dsp.wiener import WienerFilter

Channel: TypeAlias = tuple[int, int]  # (node, microphone); another node's signal is (node, 0)

_MATURE_FRAMES = 40


@dataclass(frozen=True)
class Estimate:
    """One slot of one talker."""

    voice: Samples  # as the reference would have heard it alone
    reference: Samples | None  # what the reference did hear; None if that block was lost
    channels: tuple[Channel, ...]  # all that shaped `voice`
    error_rms: float  # how far the model expects `voice` to be from the truth
    dozing: bool  # the talker is silent, so only a sentinel ran
    activity: float  # the share of the room's sound that this talker explains
    learned_frames: int
    misfit: float  # 1 if the sound is as the model expects


class Separator:
    """Separates talkers slot by slot, and learns their shapes as it goes."""

    def __init__(self) -> None:
        self._filter = WienerFilter()
        self._channels: list[Channel] = []
        self._talkers: dict[int, Channel] = {}
        self._wanted: tuple[int, ...] = ()
        self._windows = np.zeros((0, WINDOW_SLOTS, BLOCK), np.float32)
        self._arrived = np.zeros((0, WINDOW_SLOTS), bool)
        self._tails: dict[int, tuple[Samples, float]] = {}
        self._last_used: set[Channel] = set()

    def arrange(self, channels: Sequence[Channel], talkers: Mapping[int, Channel], wanted: Collection[int]) -> None:
        """Sets the channels, each stream's reference among them, and the streams to output. Keeps what was learned."""
        self._wanted = tuple(wanted)
        if list(channels) == self._channels and talkers == self._talkers:
            return
        rows = {channel: row for row, channel in enumerate(self._channels)}
        classes = {stream: index for index, stream in enumerate(self._talkers)}
        self._channels, self._talkers = list(channels), dict(talkers)
        moved = [rows.get(channel, -1) for channel in channels]
        self._windows = np.pad(self._windows, ((0, 1), (0, 0), (0, 0)))[moved]
        self._arrived = np.pad(self._arrived, ((0, 1), (0, 0)))[moved]
        if not channels:
            self._filter = WienerFilter()
            return
        references = [self._channels.index(channel) for channel in talkers.values()]
        self._filter.rearrange([classes.get(s) for s in talkers], [rows.get(c) for c in channels], references)

    def push(self, blocks: Mapping[Channel, Samples], repaired: Mapping[Channel, Samples]) -> dict[int, Estimate]:
        """Takes slot n + 1, and blocks of slot n that came late; returns slot n of each wanted stream."""
        self.learn()
        self.skip(1)
        for row, channel in enumerate(self._channels):
            for age, source in (-2, repaired), (-1, blocks):
                if (block := source.get(channel)) is not None and block.any():
                    self._windows[row, age], self._arrived[row, age] = block, True
        present = np.asarray(self._arrived.all(1))
        silent = np.zeros(BLOCK, np.float32)
        if not (present.any() and self._talkers):
            self._tails = {}
            heard = {stream: self._reference(stream) for stream in self._wanted}
            return {
                s: Estimate(silent if own is None else own, own, (self._talkers[s],), 0, False, 0, 0, 1)
                for s, own in heard.items()
            }
        found = self._filter.separate(analyse(self._windows.reshape(len(present), -1)) * present[:, None], present)
        used = {channel for channel, there in zip(self._channels, present, strict=True) if there}
        channels, self._last_used = tuple(sorted(used | self._last_used)), used
        estimates, tails = {}, {}
        for stream in self._wanted:
            index = list(self._talkers).index(stream)
            start, tail = synthesise(found.voices[index])
            error: Floats = found.error[index]
            tails[stream] = tail, float(error.sum()) / BINS
            before, error_before = self._tails.get(stream, (silent, 0.0))
            estimates[stream] = Estimate(
                before + start,
                self._reference(stream),
                channels,
                ((error_before + tails[stream][1]) / 2) ** 0.5,
                False,
                float(found.activity[index]),
                int(self._filter.learned_frames[index]),
                found.misfit,
            )
        self._tails = tails
        return estimates

    def learn(self) -> None:
        """The work that can wait until the frame is sent. The next `push` does it if nobody has."""
        self._filter.learn()

    def skip(self, slots: int) -> None:
        """Lets slots go by unheard."""
        self._windows, self._arrived = np.roll(self._windows, -slots, 1), np.roll(self._arrived, -slots, 1)
        if slots:
            self._windows[:, -slots:], self._arrived[:, -slots:] = 0, False

    def is_mature(self, stream: int) -> bool:
        """Whether this talker has been heard for long enough to be filtered well."""
        streams = list(self._talkers)
        return stream in streams and bool(self._filter.learned_frames[streams.index(stream)] >= _MATURE_FRAMES)

    def _reference(self, stream: int) -> Samples | None:
        row = self._channels.index(self._talkers[stream])
        return self._windows[row, -2].copy() if self._arrived[row, -2] else None
