"""What a head runs: blocks from many microphones in, frames of each wanted talker's voice out."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.codec.framing import passthrough_frame
from micmesh.dsp.mwf.estimate import Channel, Estimate, Evidence
from micmesh.dsp.mwf.filter import Separation, WienerFilter
from micmesh.dsp.mwf.normaliser import GainNormaliser
from micmesh.dsp.mwf.observation import power_of
from micmesh.dsp.mwf.residual import origins
from micmesh.dsp.mwf.windows import Windows
from micmesh.dsp.primitives.stft import BINS, OVERLAP, analyse, pass_through, synthesise
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Floats, Samples

__all__ = ["Channel", "Estimate", "Paths", "Separator"]

Paths: TypeAlias = Mapping[int, Mapping[int, tuple[float, float]]]  # by stream, then node: see `signature.paths_in`

_MATURE_FRAMES = 40
_MAYBE = 0.03  # the least chance of being audible that counts
_LINGERING_SLOTS = round(10 / SLOT_S)  # a dropped channel stays in the model this long, in case it comes back
_HANGOVER_SLOTS = round(5 / SLOT_S)
_SILENCE = np.zeros(BLOCK + OVERLAP, np.float32)


class _Part(NamedTuple):
    """What one window gives to its own frame and to the start of the next."""

    samples: Samples = _SILENCE
    error_power: float = 0.0
    channels: frozenset[Channel] = frozenset()


class Separator:
    """Separates talkers slot by slot, and learns their shapes as it goes."""

    def __init__(self) -> None:
        self._filter = WienerFilter()
        self._normaliser = GainNormaliser()
        self._arranged: list[Channel] = []
        self._channels: list[Channel] = []  # those arranged, then those that linger
        self._dropped_at: dict[Channel, int] = {}
        self._talkers: dict[int, Channel] = {}
        self._paths: Paths = {}
        self._wanted: tuple[int, ...] = ()
        self._light = False
        self._windows = Windows()
        self._unheard_slots = np.zeros(0, int)
        self._parts: dict[int, _Part] = {}
        self._slot = self._changed_at = 0
        self._referenced_at: dict[int, int] = {}

    def arrange(
        self, channels: Sequence[Channel], talkers: Mapping[int, Channel], wanted: Collection[int], light: bool = False
    ) -> None:
        """Sets the channels, most useful first; each stream's reference among them; and the streams to output.

        Any of them may change at any slot, and what was learned is kept. `light` saves time: the filter makes one round
        of two, and dropped channels leave the model at once.
        """
        self._light = light
        self._wanted = tuple(stream for stream in wanted if stream in talkers)
        channels = list(dict.fromkeys([*channels, *talkers.values()]))
        if channels == self._arranged and talkers == self._talkers:
            return
        unmoved = {stream for stream, reference in talkers.items() if self._talkers.get(stream) == reference}
        self._referenced_at = {s: self._referenced_at[s] if s in unmoved else self._slot for s in talkers}
        self._dropped_at = {
            c: self._dropped_at.get(c, self._slot) for c in self._channels if not light and c not in channels
        }
        self._arranged, self._changed_at = channels, self._slot
        self._rearrange(dict(talkers))

    def aim(self, paths: Paths) -> None:
        """Says how each stream's direct sound reaches the nodes, as far as that is known."""
        if paths != self._paths:
            self._paths = paths
            self._aim()

    def push(self, blocks: Mapping[Channel, Samples], repaired: Mapping[Channel, Samples]) -> dict[int, Estimate]:
        """Takes slot n + 1, and blocks of slot n that came late; returns frame n of each wanted stream.

        A block that is absent, or digital silence, is left out of the filter rather than taken for sound.
        """
        self.learn()
        self._slot += 1
        self._windows.push(self._arranged, blocks, repaired)
        energy, present = self._windows.measure()

        found = self._separate(energy, present) if self._wanted and present.sum() > 1 else None
        used = frozenset(channel for channel, there in zip(self._channels, present, strict=True) if there)
        earlier_parts, self._parts = self._parts, {stream: self._part(stream, found, used) for stream in self._wanted}
        estimates = {}
        for stream, part in self._parts.items():
            earlier = earlier_parts.get(stream, _Part())
            voice = part.samples[:BLOCK].copy()
            voice[:OVERLAP] += earlier.samples[BLOCK:]
            estimates[stream] = Estimate(
                voice=voice,
                reference=self._plain(stream),
                channels=tuple(sorted({self._talkers[stream], *earlier.channels, *part.channels})),
                error_rms=(0.25 * earlier.error_power + 0.75 * part.error_power) ** 0.5,
                dozing=found is not None and found.dozing and earlier.samples is _SILENCE,
                evidence=self._evidence(stream, found, present) if found and found.fitted else None,
            )
        return estimates

    def learn(self) -> None:
        """The work that can wait until the frame is sent. The next `push` does it if nobody has."""
        self._filter.learn()
        lingering = {channel: at for channel, at in self._dropped_at.items() if self._slot < at + _LINGERING_SLOTS}
        if lingering != self._dropped_at or (self._unheard_slots > _LINGERING_SLOTS).any():
            self._dropped_at = lingering
            self._rearrange(self._talkers)

    def stay_up(self) -> None:
        """Keeps the filter from sleeping for a while, as when the guard doubts that the talker is silent."""
        self._filter.stay_up(_HANGOVER_SLOTS)

    def skip(self, slots: int) -> None:
        """Lets slots go by unheard."""
        if slots > 0:
            self._slot += slots
            self._windows.clear()
            self._parts = {}

    def forget(self, stream: int) -> None:
        """Drops a talker and all that was learned of it. The next `arrange` may bring it back."""
        if stream in self._talkers:
            self._rearrange({each: reference for each, reference in self._talkers.items() if each != stream})

    def may_be_sounding(self, stream: int) -> bool:
        return stream not in self._talkers or bool(self._filter.presence.audible[self._class_of(stream)] > _MAYBE)

    def is_mature(self, stream: int) -> bool:
        """Whether this talker has been heard for long enough to be filtered well."""
        learned = self._filter.bands[0].learned_frames
        return stream in self._talkers and bool(learned[self._class_of(stream)] >= _MATURE_FRAMES)

    def _rearrange(self, talkers: dict[int, Channel]) -> None:
        rows = {channel: row for row, channel in enumerate(self._channels)}
        classes = {stream: index for index, stream in enumerate(self._talkers)}
        self._channels, self._talkers = [*self._arranged, *self._dropped_at], talkers
        moved = [rows.get(channel, -1) for channel in self._channels]
        self._windows.rearrange(moved)
        # What was learned of a mic that nothing checks any more drifts without bound, so it is forgotten.
        self._unheard_slots = np.append(self._unheard_slots, 0)[moved]
        stale = self._unheard_slots > _LINGERING_SLOTS
        self._unheard_slots[stale] = 0
        mics = [None if forget else rows.get(channel) for channel, forget in zip(self._channels, stale, strict=True)]
        self._normaliser.rearrange(mics)
        if not talkers:
            self._filter = WienerFilter()
            return
        mics = mics if classes else [None] * len(mics)
        self._references = [self._channels.index(channel) for channel in talkers.values()]
        self._filter.rearrange([classes.get(stream) for stream in talkers], mics, self._references)
        self._aim()

    def _aim(self) -> None:
        paths = np.zeros((len(self._talkers), len(self._channels), 2), np.float32)
        for path, stream in zip(paths, self._talkers, strict=True):
            known = self._paths.get(stream, {})
            path[:] = [known.get(node, (0, 0)) if microphone == 0 else (0, 0) for node, microphone in self._channels]
        if paths.size:
            self._filter.aim(paths[..., 0], paths[..., 1])

    def _separate(self, energy: Floats, present: NDArray[np.bool_]) -> Separation | None:
        self._unheard_slots = np.where(present, 0, self._unheard_slots + 1)
        self._gains = self._normaliser.gains(energy, present)
        spectra = analyse(self._windows.samples * self._gains[:, None])
        spectra[~present] = 0
        with np.errstate(all="ignore"):
            found = self._filter.separate(spectra, present, [*map(self._class_of, self._wanted)], self._light)
        if not found.fitted:
            return found
        if np.isfinite(found.mismatch).all() and np.isfinite(found.voices.sum()):
            references = self._gains[self._references, None]
            return found._replace(voices=found.voices * (1 / references), error=found.error / references**2)
        # Nothing known gets here. But a head runs for days, and one NaN would otherwise stay in its shapes for ever.
        self._filter, talkers, self._talkers = WienerFilter(), self._talkers, {}
        self._rearrange(talkers)
        return None

    def _part(self, stream: int, found: Separation | None, used: frozenset[Channel]) -> _Part:
        if found is None:
            window = self._reference_window(stream)
            return _Part() if window is None else _Part(pass_through(window))
        if found.dozing:
            return _Part()
        index = self._class_of(stream)
        return _Part(synthesise(found.voices[index]), float(found.error[index].sum()) / BINS, used)

    def _evidence(self, stream: int, found: Separation, present: NDArray[np.bool_]) -> Evidence:
        index, low, presence = self._class_of(stream), self._filter.bands[0], self._filter.presence
        classes = _first(index, len(presence.audible))
        rows = [row for row in _first(low.shapes.references[index], len(low.mics)) if present[low.mics[row]]]
        heard, image = low.frame[rows], low.image(index)[rows]
        heard_power, talker_power, rest_power = (
            power_of(np.array([heard, image, heard - image])).sum(2) / self._gains[low.mics][rows] ** 2
        )
        assert self._filter.hearing is not None
        fitted = [low] if found.dozing else self._filter.bands
        voice = found.voices[index] * self._gains[self._references[index]]
        return Evidence(
            error_power=found.error[index],
            heard_power=heard_power,
            talker_power=talker_power,
            rest_power=rest_power,
            audible=presence.audible[classes],
            activity=presence.activity[classes],
            learned_frames=low.learned_frames[classes],
            origins=origins(self._filter.hearing, fitted, self._references, index, voice),
            mismatch=found.mismatch,
            missing_channels=len(self._arranged) - int(present.sum()),
            slots_since_change=self._slot - self._changed_at,
            slots_at_reference=self._slot - self._referenced_at[stream],
        )

    def _class_of(self, stream: int) -> int:
        return list(self._talkers).index(stream)

    def _plain(self, stream: int) -> Samples | None:
        window = self._reference_window(stream)
        return None if window is None else passthrough_frame(window[:BLOCK], window[BLOCK:])

    def _reference_window(self, stream: int) -> Samples | None:
        return self._windows.whole(self._channels.index(self._talkers[stream]))


def _first(index: int, count: int) -> list[int]:
    """The numbers below `count`, with `index` brought to the front."""
    return [index, *range(index), *range(index + 1, count)]
