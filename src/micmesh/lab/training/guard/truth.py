"""Holds every frame that a head could have sent against each talker's image, as the checker would.

Frames are numbered from `Truth.first_slot`. All sums are over one frame, in the checker's band.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy import fft, signal

from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples
from micmesh.events import is_nameless, plan_id_of
from micmesh.lab.check.history import History
from micmesh.lab.check.signals import Indices, Mask, in_band, windows_between_samples
from micmesh.lab.check.sound import DEADLINE_S
from micmesh.lab.scene import Scene
from micmesh.protocol.plan import Group

_LANDMARKS = 40  # frames that are looked for in a whole recording
_FURTHEST_LANDMARK = 400  # samples from where the others put it
_REACH = 64  # samples by which a node's frames may lie off the common grid
_OVERSAMPLING = 8
_LEAST_FIT = 0.55
_PADDING = 4 * BLOCK


class Made(NamedTuple):
    """One head's estimate of one frame."""

    head: int  # its place among the recording's views
    is_emitter: bool
    group: Group
    estimate: Estimate
    sent: bytes | None  # by the guard that played the room; silence is empty

    @property
    def rank(self) -> tuple[bool, bool, bool]:
        """Of the heads that made a frame, the one with the highest rank counts."""
        return self.sent is not None, self.estimate.reference is not None, self.is_emitter


class Sums(NamedTuple):
    """Of some signals: each node's recording, or each track's estimate."""

    energy: Floats  # (signal, frame)
    product: Floats  # (signal, talker, frame): with the talker's image
    image: Floats  # likewise: that image's energy

    def error(self) -> Floats:
        return np.asarray(self.energy[:, None] - 2 * self.product + self.image)


class Delivery(NamedTuple):
    """What the client got of one stream, by frame."""

    nodes: Indices  # the reference, or -1 where there was no frame
    is_degraded: Mask
    is_late: Mask


@dataclass
class Truth:
    first_slot: int
    in_turn: Mask  # (talker, frame)
    best_mic_snr_db: Floats  # by talker
    tracks: list[int]
    # These are (track, frame).
    heads: Indices  # whose estimate counts, or -1
    streams: Indices  # 0 for a candidate
    references: Indices
    was_sent: Mask  # by the guard that played the room
    was_silent: Mask
    best_snr: Floats  # (track, talker, frame): of the nodes that shaped the estimate
    estimates: Sums
    microphones: Sums
    deliveries: dict[int, Delivery]  # by stream


def truth_of(made: Mapping[tuple[int, int], Made], history: History, scene: Scene) -> Truth:
    """`made` is by track and slot."""
    first_slot, grid = _grid(made, scene)
    tracks = sorted({track for track, _ in made})
    shape = len(tracks), len(grid)
    heads, references = np.full((2, *shape), -1)
    streams = np.zeros(shape, np.int64)
    was_sent, was_silent = np.zeros((2, *shape), bool)
    is_named = np.zeros((scene.room.nodes, *shape), bool)
    voices, plains = np.zeros((2, *shape, BLOCK), np.float32)
    for (track, slot), (head, _, group, estimate, sent) in made.items():
        row, frame = tracks.index(track), slot - first_slot
        if 0 <= frame < len(grid):
            heads[row, frame], references[row, frame] = head, group.reference
            streams[row, frame] = 0 if group.is_candidate else group.stream
            was_sent[row, frame], was_silent[row, frame] = sent is not None, sent == b""
            is_named[[node for node, _ in estimate.channels], row, frame] = True
            voices[row, frame] = estimate.voice
            plains[row, frame] = 0 if estimate.reference is None else estimate.reference
    voices = in_band(voices.reshape(len(tracks), -1)).reshape(voices.shape)
    deliveries = _deliveries(history, grid)
    used = {*np.flatnonzero(is_named.any(axis=(1, 2))).tolist(), *np.unique(references).tolist()}
    used = used.union(*(delivery.nodes.tolist() for delivery in deliveries.values())) - {-1}
    estimates, microphones = _sums(scene, sorted(used), grid, references, voices, plains)
    snrs = microphones.image / (microphones.error() + 1e-20)
    best_snr = np.array([(snrs * is_named[:, row, None]).max(axis=0) for row in range(len(tracks))])
    middles = np.rint(grid).astype(int) + BLOCK // 2
    in_turn = np.array([scene.in_turn(talker, 0, scene.samples)[middles] for talker in range(scene.room.talkers)])
    return Truth(
        first_slot=first_slot,
        in_turn=in_turn,
        best_mic_snr_db=scene.mic_snr_db.max(axis=1),
        tracks=tracks,
        heads=heads,
        streams=streams,
        references=references,
        was_sent=was_sent,
        was_silent=was_silent,
        best_snr=best_snr,
        estimates=estimates,
        microphones=microphones,
        deliveries=deliveries,
    )


def _grid(made: Mapping[tuple[int, int], Made], scene: Scene) -> tuple[int, Floats]:
    """Returns the first slot that lies within the recording, and the true sample at which each frame begins."""
    spoken = [
        (slot, frame.group.reference, frame.estimate.reference)
        for (_, slot), frame in made.items()
        if frame.estimate.reference is not None and frame.estimate.active > 0.9
    ]
    landmarks = spoken[:: max(len(spoken) // _LANDMARKS, 1)]
    slots = np.array([slot for slot, _, _ in landmarks])
    starts = np.array([_find(sound, scene.mic(node, 0, scene.samples)) for _, node, sound in landmarks])
    offsets = starts - BLOCK * slots
    is_found = np.abs(offsets - np.median(offsets)) < _FURTHEST_LANDMARK
    step, start = np.polyfit(slots[is_found] - slots[0], starts[is_found], 1)
    skipped = int((start - BLOCK) // step)
    count = int(scene.samples / step) - 3
    return int(slots[0]) - skipped, start + step * (np.arange(count) - skipped)


def _find(sound: Samples, recording: Samples) -> int:
    """Returns the sample of the recording at which that frame of it begins."""
    sound, recording = np.diff(sound), np.diff(recording)
    sums = np.cumsum(np.square(np.append(0, recording), dtype=np.float64))
    energies = sums[len(sound) :] - sums[: -len(sound)]
    return int(np.argmax(signal.oaconvolve(recording, sound[::-1], "valid") / np.sqrt(energies + 1e-9)))


def _offsets(sounds: Samples, recording: Samples, starts: Floats) -> Floats:
    """Returns how far each frame lies from its start in the recording. An unclear one goes by the clear ones."""
    whole = np.rint(starts).astype(int)
    size = fft.next_fast_len(BLOCK + 2 * _REACH, real=True)
    near = sliding_window_view(np.pad(recording, _PADDING), size)[whole - _REACH + _PADDING]
    cross = fft.rfft(near) * fft.rfft(sounds * np.hanning(BLOCK).astype(np.float32), size).conj()
    cross /= np.abs(cross) ** 0.7 + 1e-20
    cross[:, : size // 100], cross[:, int(size * 0.4) :] = 0, 0
    correlations = fft.irfft(cross, _OVERSAMPLING * size)[:, : 2 * _OVERSAMPLING * _REACH]
    peaks = correlations.argmax(axis=1).clip(1, correlations.shape[1] - 2)
    before, peak, after = (correlations[np.arange(len(peaks)), peaks + step] for step in (-1, 0, 1))
    between = 0.5 * (before - after) / (before - 2 * peak + after - 1e-20)
    offsets = whole - starts + (peaks + between) / _OVERSAMPLING - _REACH
    is_clear = peak * _OVERSAMPLING * size / 2 > _LEAST_FIT * np.abs(cross).sum(axis=1)
    if not is_clear.any():
        return np.zeros(len(starts))
    order = np.argsort(starts[is_clear])
    return np.where(is_clear, offsets, np.interp(starts, starts[is_clear][order], offsets[is_clear][order]))


def _sums(
    scene: Scene, nodes: list[int], grid: Floats, references: Indices, voices: Samples, plains: Samples
) -> tuple[Sums, Sums]:
    """Returns those of the estimates, and of the microphones. Only those nodes are measured."""
    talkers, whole = scene.room.talkers, np.rint(grid).astype(int)
    estimates = Sums(np.vecdot(voices, voices), *np.zeros((2, len(voices), talkers, len(grid)), np.float32))
    energies = np.zeros((scene.room.nodes, len(grid)), np.float32)
    microphones = Sums(energies, *np.zeros((2, scene.room.nodes, talkers, len(grid)), np.float32))
    starts, heard = np.tile(grid, (len(voices), 1)), {}
    for node in nodes:
        recording = in_band(scene.mic(node, 0, scene.samples))
        heard[node] = sliding_window_view(recording, BLOCK)[whole]
        energies[node] = np.vecdot(heard[node], heard[node])
        if (is_here := references == node).any():
            starts[is_here] += _offsets(plains[is_here], recording, starts[is_here])
    slope = (grid[1] - grid[0]) / BLOCK - 1
    for talker in range(talkers):  # talker by talker, because a talker's first image costs most
        for node in nodes:
            image = in_band(scene.image(talker, node, 0, scene.samples))
            frames = sliding_window_view(image, BLOCK)[whole]
            microphones.image[node, talker] = np.vecdot(frames, frames)
            microphones.product[node, talker] = np.vecdot(frames, heard[node])
            if (is_here := (references == node) & (microphones.image[node, talker] > 0)).any():
                exact = _between_samples(image, starts[is_here], slope)
                estimates.image[:, talker][is_here] = np.vecdot(exact, exact)
                estimates.product[:, talker][is_here] = np.vecdot(exact, voices[is_here])
    return estimates, microphones


def _between_samples(image: Samples, starts: Floats, slope: float) -> Samples:
    padded = np.pad(image, _PADDING)

    def read(_: int, start: int, stop: int) -> Samples:
        return padded[start + _PADDING : stop + _PADDING]

    sources, slopes = np.zeros(len(starts), np.int64), np.full(len(starts), slope)
    return windows_between_samples(read, sources, starts.astype(np.float64), slopes, BLOCK)


def _deliveries(history: History, grid: Floats) -> dict[int, Delivery]:
    deliveries: dict[int, Delivery] = {}
    for stream in history.streams:
        if is_nameless(stream.id):
            continue
        frames = np.rint((stream.frames["claimed_s"] * RATE_HZ - grid[0]) / (grid[1] - grid[0])).astype(int)
        is_inside = (frames >= 0) & (frames < len(grid))
        frames, got = frames[is_inside], stream.frames[is_inside]
        nothing = Delivery(np.full(len(grid), -1), np.zeros(len(grid), bool), np.zeros(len(grid), bool))
        delivery = deliveries.setdefault(plan_id_of(stream.id), nothing)
        delivery.nodes[frames], delivery.is_degraded[frames] = got["reference"], got["degraded"]
        delivery.is_late[frames] = got["received_s"] - got["claimed_s"] > DEADLINE_S
    return deliveries
