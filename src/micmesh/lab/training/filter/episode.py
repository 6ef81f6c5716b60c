"""A stretch of one head's life: it starts cold, tracks and channels come and go, blocks are coded and lost.

A real head outputs only its own streams. This one outputs them all, since one solve then teaches them all.
"""

from collections.abc import Iterator
from itertools import zip_longest
from typing import NamedTuple

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from micmesh.dsp import codec
from micmesh.dsp.mwf.estimate import Channel, Estimate
from micmesh.dsp.mwf.grid import analyse
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import SLOT_S, Floats, Samples, Spectra
from micmesh.lab.training.filter.example import Example, Track

WARM_UP_FRAMES = 5 / SLOT_S  # of a talker's turns, which `gain_db` leaves out
CHECKED = 1e-2  # of a talker's usual energy; the promise holds from there


class Conditions(NamedTuple):
    senders: int = 24
    signal_bytes: int = 320
    loss: float = 0.002  # of blocks, after all repair
    outages_per_s: float = 0.0  # in which several nodes are not heard for a while
    raw_share: float = 1.0  # of references that are as if the head's own, and so never coded or lost

    @classmethod
    def draw(cls, random: Generator) -> "Conditions":
        return cls(
            senders=int(random.choice([2, 4, 10, 16, 20, 24, 26], p=[0.035, 0.025, 0.05, 0.07, 0.06, 0.7, 0.06])),
            signal_bytes=int(random.choice([200, 280, 320, 400], p=[0.1, 0.25, 0.55, 0.1])),
            loss=float(random.choice([0, 0.002, 0.01, 0.05], p=[0.2, 0.45, 0.27, 0.08])),
            outages_per_s=float(random.choice([0, 0.03, 0.15], p=[0.6, 0.3, 0.1])),
            raw_share=float(random.choice([0.5, 1], p=[0.4, 0.6])),
        )


class Labels(NamedTuple):
    """The truth about one frame. Each array has a row for each stream."""

    tracks: list[Track]
    images: Spectra  # of the window, at the references
    energy: Floats  # of the image in the frame
    usual: Floats  # its mean over the talker's turns
    in_turn: NDArray[np.bool_]
    is_scored: NDArray[np.bool_]  # in a turn, and past the talker's first seconds
    reference_snr: Floats
    best_snr: Floats  # over the nodes that were used


def play(
    example: Example, separator: Separator, conditions: Conditions, slots: range, random: Generator
) -> Iterator[tuple[dict[int, Estimate], Labels]]:
    """Yields each frame for which the separator has a stream."""
    radio, tracks = _Radio(example, conditions, random), list[Track]()
    spoken = np.cumsum(example.energies.in_turn, 1, dtype=float)
    usual = (example.energies.image * example.energies.in_turn[:, None]).sum(2) / (spoken[:, -1:] + 1e-3) + 1e-9
    home = int(random.integers(1 << 30))
    channels: list[Channel] = []
    for slot in slots:
        since = max((at for at in example.tracks if at <= slot), default=None) if slot == slots.start else slot
        if since in example.tracks:
            moves, tracks = {track.stream: track.moves for track in tracks}, example.tracks[since]
            for track in tracks:
                if moves.get(track.stream, track.moves) != track.moves:
                    separator.forget(track.stream)
            channels = _channels(tracks, home, conditions.senders, example.microphones)
            references = {track.stream: (track.nodes[0], 0) for track in tracks}
            separator.arrange(channels, references, references)
            separator.aim({track.stream: track.paths for track in tracks})
        if tracks:
            estimates = separator.push(radio.blocks(channels, tracks, slot), {})
            yield estimates, _labels(example, tracks, estimates, slot, usual, spoken)


def _channels(tracks: list[Track], home: int, senders: int, microphones: int) -> list[Channel]:
    """As the head of one of the groups would order them."""
    if not tracks:
        return []
    own = min(tracks, key=lambda track: (track.stream * 7919 + home) % 101).nodes
    by_rank = [node for rank in zip_longest(*(track.nodes for track in tracks)) for node in rank if node is not None]
    sending = by_rank[: max(senders, len(tracks))]
    nodes = [*by_rank[: len(tracks)], *(node for node in own[:4] if node in sending), *sending]
    return list(dict.fromkeys([*((own[0], mic) for mic in range(microphones)), *((node, 0) for node in nodes)]))


class _Radio:
    def __init__(self, example: Example, conditions: Conditions, random: Generator) -> None:
        self._example, self._conditions, self._random = example, conditions, random
        self._is_raw = random.random(example.nodes) < conditions.raw_share
        self._floors = [codec.NoiseFloor() for _ in range(example.nodes)]
        self._unheard_until = np.zeros(example.nodes)

    def blocks(self, channels: list[Channel], tracks: list[Track], slot: int) -> dict[Channel, Samples]:
        random, nodes = self._random, self._example.nodes
        if random.random() < self._conditions.outages_per_s * SLOT_S:
            struck = random.random(nodes) < random.choice([0.05, 0.2, 0.5, 0.8])
            self._unheard_until[struck] = slot + random.choice([1, 2, 4, 30, 100])
        arrives = (random.random(nodes) >= self._conditions.loss) & (slot >= self._unheard_until)
        raw = {channels[0][0], *(track.nodes[0] for track in tracks if self._is_raw[track.nodes[0]])}
        blocks, coded = {}, {}
        for node, microphone in channels:
            block = self._example.block(node, microphone, slot)
            if node in raw:
                blocks[node, microphone] = block
            elif arrives[node]:
                self._floors[node].update(block)
                coded[node, microphone] = codec.encode(
                    block, 0.7 * self._floors[node].rms, self._conditions.signal_bytes
                )
        return blocks | codec.decode_each(coded)


def _labels(
    example: Example, tracks: list[Track], estimates: dict[int, Estimate], slot: int, usual: Floats, spoken: Floats
) -> Labels:
    energies, frame, rows = example.energies, slot - 1, np.arange(len(tracks))
    is_real = np.array([track.talker is not None for track in tracks])
    talkers, references = [track.talker or 0 for track in tracks], [track.nodes[0] for track in tracks]
    image = energies.image[talkers, :, frame] * is_real[:, None]
    snr = image / (energies.noise[talkers, :, frame] + 1e-14)
    used = sorted({node for estimate in estimates.values() for node, _ in estimate.channels})
    in_turn = energies.in_turn[talkers, frame] & is_real
    typical = np.median(usual.max(1))
    return Labels(
        tracks,
        analyse(np.array([example.image_window(track.talker, track.nodes[0], slot) for track in tracks])),
        image[rows, references],
        np.where(is_real, np.maximum(usual[talkers, references], 0.02 * typical), typical),
        in_turn,
        in_turn & (spoken[talkers, frame] > WARM_UP_FRAMES),
        snr[rows, references],
        snr[:, used].max(1),
    )
