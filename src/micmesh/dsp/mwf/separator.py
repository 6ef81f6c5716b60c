"""What a head runs: blocks from many microphones in, frames of each wanted talker's voice out."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import compress
from typing import NamedTuple, TypeAlias

import numpy as np

from micmesh.dsp.danse import GROUP_APERTURE
from micmesh.dsp.mwf.dropouts import Dropouts
from micmesh.dsp.mwf.estimate import GROUP_MIC, UNJUDGED, Channel, Estimate, Outlook
from micmesh.dsp.mwf.filter import Separation, WienerFilter
from micmesh.dsp.mwf.fits import FIT_FIELDS, fits
from micmesh.dsp.mwf.grid import analyse, synthesise
from micmesh.dsp.mwf.network import Network
from micmesh.dsp.mwf.normaliser import GainNormaliser
from micmesh.dsp.mwf.risk_features import RiskFeatures
from micmesh.dsp.mwf.windows import Windows
from micmesh.dsp.primitives.highpass import highpass_middle
from micmesh.dsp.primitives.stft import FIRST_SHARES, OVERLAP
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Floats, Samples, Spectra

Paths: TypeAlias = Mapping[int, Mapping[int, tuple[float, float]]]  # by stream, then node: delay and strength

_MATURE_FRAMES = 24
_TRACKED_SLOTS = 8  # two of the tracker's refreshes
_STALE_SLOTS = round(10 / SLOT_S)  # what was learned of a microphone that nothing checks drifts, and is forgotten


@dataclass
class _Output:
    """A wanted stream, for as long as it keeps its reference."""

    usual_energy: float = 1.0  # of a frame of the talker's speech
    tail: Samples | None = None  # what the last window gives to the next frame; None if it was not filtered
    channels: tuple[Channel, ...] = ()  # that shaped the tail, in order
    tracked_slots: int = 0  # for which the tracker's last hearing is still news
    is_dead: bool = False  # the reference's latest block shows that its microphone has died


class _Plain(NamedTuple):
    """A reference's own frame."""

    samples: Samples | None = None  # less its rumble; None if either block was lost
    rumble: Samples | None = None


class Separator:
    """Separates talkers slot by slot, and learns their spatial covariances as it goes."""

    def __init__(self, network: Network | None = None) -> None:
        self.filter = WienerFilter(network or Network())
        self._normaliser = GainNormaliser()
        self._dropouts = Dropouts()
        self._windows = Windows()
        self._risks = RiskFeatures()
        self._channels: list[Channel] = []
        self._talkers: dict[int, Channel] = {}
        self._outputs: dict[int, _Output] = {}
        self._paths: Paths = {}
        self._unheard_slots: list[int] = []
        self._channel_gains: list[float] = []  # empty unless the last `push` filtered
        self._sources: dict[int, int] = {}  # by stream

    @property
    def gains(self) -> Floats:
        """By which each talker's reference was scaled in the last frame, if that was filtered."""
        return np.array(self._channel_gains, np.float32)[self._references]

    def arrange(self, channels: Sequence[Channel], talkers: Mapping[int, Channel], wanted: Collection[int]) -> None:
        """Sets the channels, most useful first; each stream's reference among them; and the streams to output.

        Any of them may change at any slot, and what was learned is kept.
        """
        kept = {stream: it for stream, it in self._outputs.items() if talkers.get(stream) == self._talkers[stream]}
        self._outputs = {stream: kept.get(stream) or _Output() for stream in talkers if stream in wanted}
        channels = list(dict.fromkeys([*channels, *talkers.values()]))
        if channels != self._channels or talkers != self._talkers:
            self._rearrange(channels, dict(talkers))
        for stream in self._outputs.keys() - kept.keys():
            self._risks.forget(self._sources[stream])

    def aim(self, paths: Paths) -> None:
        """Says how each stream's direct sound reaches the nodes, as far as that is known. Each hearing changes that."""
        if paths != self._paths:
            renewed = [stream for stream in self._talkers if paths.get(stream) != self._paths.get(stream)]
            for stream in self._outputs.keys() & renewed & self._paths.keys():
                self._outputs[stream].tracked_slots = _TRACKED_SLOTS
            self._paths = paths
            self._steer([self._sources[stream] for stream in renewed])

    def push(self, blocks: Mapping[Channel, Samples], repaired: Mapping[Channel, Samples]) -> dict[int, Estimate]:
        """Takes slot n + 1, and blocks of slot n that came late; returns frame n of each wanted stream.

        A block that is absent, digital silence, or from a dead reference, is left out rather than taken for sound.
        """
        self.learn()
        self._channel_gains = []
        for output in self._outputs.values():
            output.tracked_slots -= 1
        self._windows.push(self._channels, blocks, repaired)
        energies, latest_powers = self._windows.measure()
        dead, wanted = self._dropouts.find(latest_powers), [self._sources[stream] for stream in self._outputs]
        rows = [self._references[source] for source in wanted]
        for row, output in zip(rows, self._outputs.values(), strict=True):
            output.is_dead = row in dead
            energies[row] *= not output.is_dead
        used = tuple(sorted(compress(self._channels, energies)))
        with np.errstate(all="ignore"):
            found = self._separate(energies, wanted) if wanted and len(used) > 1 else None
            plain = dict(zip(self._outputs, self._plain(rows), strict=True))
        if found is None:
            for output in self._outputs.values():
                output.tail = None
            return {stream: self._unfiltered(stream, plain[stream], UNJUDGED) for stream in self._outputs}
        risks = self._risks.of(self.filter, found, sources := np.array(wanted))
        for output, usual_energy in zip(self._outputs.values(), risks.usual_energy.tolist(), strict=True):
            output.usual_energy = usual_energy
        outlooks = map(Outlook, *Outlook.read(*self.filter.network.risks(sources, risks.features, risks.shares)))
        parts = zip(self._outputs, synthesise(found.voices), outlooks, risks.clearer.tolist(), strict=True)
        return {it: self._filtered(it, voice, plain[it], outlook, noises, used) for it, voice, outlook, noises in parts}

    def heard(self) -> tuple[Sequence[Channel], Samples]:
        """The channels, and the two blocks of each that the last `push` saw, with zeros for one that was lost."""
        return self._channels, self._windows.samples

    def filter_also(self, windows: Samples, streams: Collection[int]) -> dict[int, tuple[Spectra, Spectra]]:
        """For each of these streams whose talker sounded: the last window's voice, and other `windows` filtered alike.

        `windows` has a row for each channel. Call it between `push` and `learn`.
        """
        if not self._channel_gains:
            return {}
        pairs = self.filter.filter_also(analyse(_amplified(windows, self._channel_gains)))
        gains = self.gains
        return {
            stream: pair if gains[source] == 1 else (pair[0] / gains[source], pair[1] / gains[source])
            for stream in streams
            if (pair := pairs.get(source := self._sources[stream]))
        }

    def weights(self, stream: int) -> tuple[Sequence[Channel], Floats] | None:
        """Returns the channels, and `WienerFilter.weights` on their own scales. Call it between `push` and `learn`."""
        if not self._channel_gains or (weights := self.filter.weights(source := self._sources[stream])) is None:
            return None
        gains = np.array(self._channel_gains, np.float32)
        return self._channels, weights * (gains / gains[self._references[source]])[:, None]

    def learn(self) -> None:
        """The work that can wait until the frame is sent. The next `push` does it if nobody has."""
        self.filter.learn()
        if max(self._unheard_slots, default=0) > _STALE_SLOTS:
            self._rearrange(self._channels, self._talkers)

    def skip(self, slots: int) -> None:
        """Lets slots go by unheard."""
        if slots > 0:
            self._windows.clear()
            for output in self._outputs.values():
                output.tail = None

    def forget(self, stream: int) -> None:
        """Drops a talker and all that was learned of it. The next `arrange` may bring it back."""
        if stream in self._talkers:
            self._outputs.pop(stream, None)
            self._rearrange(self._channels, {each: at for each, at in self._talkers.items() if each != stream})

    def speaking_chance(self, stream: int) -> float:
        return self.filter.past.chances.item(self._sources[stream], 1) if stream in self._talkers else 1.0

    def rivals_chance(self, stream: int) -> float:
        """The greatest chance that another talker is speaking."""
        return max((self.speaking_chance(other) for other in self._talkers if other != stream), default=0.0)

    def fits(self, streams: Sequence[int]) -> tuple[Floats, Floats]:
        """Returns how the last frame fitted each talker, and how alike each two are. Both are zero where unknown.

        A fit has the frame's match with the direct path in four bands, that path's clarity, the chance that the talker
        is audible, the frames learned from, and the path's age. A likeness is of covariances, and of direct paths.
        """
        if not (self._channel_gains and self.filter.matched):
            count = len(streams)
            return np.zeros((count, FIT_FIELDS), np.float32), np.zeros((count, count, 2), np.float32)
        unknown = len(self._sources)
        sources = np.array([self._sources.get(stream, unknown) for stream in streams], np.intp)
        past, likeness = self.filter.past, (self.filter.model.likeness, self.filter.steering.likeness)
        return fits(*self.filter.matched, past.chances, past.learned_frames, past.path_age, likeness, sources)

    def is_mature(self, stream: int) -> bool:
        """Whether this talker has been heard for long enough to be filtered well."""
        learned = self.filter.model.learned_frames
        return stream in self._talkers and bool(learned[self._sources[stream]] >= _MATURE_FRAMES)

    def _rearrange(self, channels: list[Channel], talkers: dict[int, Channel]) -> None:
        rows = {channel: row for row, channel in enumerate(self._channels)}
        sources = {stream: index for index, stream in enumerate(self._talkers)}
        self._sources = {stream: index for index, stream in enumerate(talkers)}
        self._channels, self._talkers = channels, talkers
        moved = [rows.get(channel, -1) for channel in channels]
        self._windows.rearrange(moved)
        mics = [None if row < 0 or self._unheard_slots[row] > _STALE_SLOTS else row for row in moved]
        self._unheard_slots = [0 if row is None else self._unheard_slots[row] for row in mics]
        self._normaliser.rearrange(mics)
        self._dropouts.rearrange(mics)
        self._references = [channels.index(channel) for channel in talkers.values()]
        if channels:
            self.filter.rearrange(former := [sources.get(stream) for stream in talkers], mics, self._references)
            self._risks.rearrange(former, self.filter.model.bands[0].mics.tolist())
            self._steer()

    def _steer(self, renewed: Sequence[int] = ()) -> None:
        paths = np.zeros((len(self._talkers) + 1, len(self._channels), 2), np.float32)
        for path, stream in zip(paths[:-1], self._talkers, strict=True):
            known = self._paths.get(stream, {})
            path[:] = [known.get(node, (0, 0)) if microphone <= 0 else (0, 0) for node, microphone in self._channels]
            path[[microphone == GROUP_MIC for _, microphone in self._channels], 0] += GROUP_APERTURE.delay
        if self._talkers:
            self.filter.steer(paths, renewed)

    def _separate(self, energies: list[float], wanted: list[int]) -> Separation | None:
        self._unheard_slots = [0 if it else slots + 1 for it, slots in zip(energies, self._unheard_slots, strict=True)]
        gains, present = self._normaliser.gains(energies), np.array(energies, bool)
        found = self.filter.separate(analyse(_amplified(self._windows.samples, gains)), present, wanted)
        if found.is_finite:
            self._channel_gains = gains
            for row, gain in enumerate([gains[self._references[source]] for source in wanted]):
                if gain != 1:
                    found.voices[row] /= gain
                    found.references[row] /= gain
                    found.error[row] /= gain**2
            return found
        # Nothing known gets here. But a head runs for days, and one NaN would otherwise stay in its model for ever.
        self.filter, channels, talkers = WienerFilter(self.filter.network), self._channels, self._talkers
        self._channels, self._talkers = [], {}
        self._rearrange(channels, talkers)
        return None

    def _filtered(
        self,
        stream: int,
        samples: Samples,
        plain: _Plain,
        outlook: Outlook,
        noises: list[float],
        used: tuple[Channel, ...],
    ) -> Estimate:
        output, reference, active = self._outputs[stream], self._talkers[stream], self.speaking_chance(stream)
        tail, earlier = output.tail, used if output.tail is None else output.channels
        channels = used if earlier == used and reference in used else tuple(sorted({reference, *earlier, *used}))
        output.tail, output.channels = samples[BLOCK:], used
        if channels[0][0] == channels[-1][0]:  # a frame that names one node must be that node's signal
            return self._unfiltered(stream, plain, active)
        # The window spans its whole frame. So after a gap, or with a new reference, it does without the last one.
        if tail is None:
            samples[:OVERLAP] /= FIRST_SHARES
        else:
            samples[:OVERLAP] += tail
        is_tracked = output.tracked_slots > 0 and self.rivals_chance(stream) < 0.5
        judged = active, output.usual_energy, outlook, len(self._channels) - len(used), self._clearer(stream, noises)
        notes = False, is_tracked, output.is_dead, plain.rumble
        return Estimate(samples[:BLOCK], plain.samples, channels, *judged, *notes)

    def _clearer(self, stream: int, noises: list[float]) -> dict[Channel, float]:
        if not any(noises):
            return {}
        gains, reference = self._channel_gains, self._references[self._sources[stream]]
        by_mic = zip(self.filter.model.bands[0].mics.tolist(), noises, strict=True)
        return {self._channels[mic]: noise * (gains[reference] / gains[mic]) ** 2 for mic, noise in by_mic if noise}

    def _unfiltered(self, stream: int, plain: _Plain, active: float) -> Estimate:
        voice = np.zeros(BLOCK, np.float32) if plain.samples is None else plain.samples
        judged = active, self._outputs[stream].usual_energy, None
        return Estimate(voice, plain.samples, (self._talkers[stream],), *judged, rumble=plain.rumble)

    def _plain(self, rows: list[int]) -> list[_Plain]:
        windows = self._windows.samples.take(rows, 0)
        frames = highpass_middle(windows)
        plain = zip(rows, map(_Plain, frames, windows[:, BLOCK // 2 : -BLOCK // 2] - frames), strict=True)
        return [each if self._windows.are_whole[row] else _Plain() for row, each in plain]


def _amplified(windows: Samples, gains: list[float]) -> Samples:
    return windows if gains.count(1.0) == len(gains) else windows * np.array(gains, np.float32)[:, None]
