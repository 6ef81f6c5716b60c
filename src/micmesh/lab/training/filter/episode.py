"""A stretch of one head's life: it starts cold, tracks and channels come and go, blocks are coded and lost.

A real head outputs only its own streams. This one outputs them all, since one solve then teaches them all.
With DANSE between groups, only its own stream has a microphone for its reference, so only that one is scored.
"""

from collections.abc import Iterator
from itertools import zip_longest
from typing import NamedTuple

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from micmesh.dsp import codec
from micmesh.dsp.danse import FUSED_MEMBERS, GROUP_APERTURE, DanseFusion
from micmesh.dsp.mwf.estimate import GROUP_MIC, Channel, Estimate
from micmesh.dsp.mwf.grid import analyse
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Floats, Samples, Spectra
from micmesh.lab.training.filter.example import Example, Track

WARM_UP_FRAMES = 5 / SLOT_S  # of a talker's turns, which `gain_db` leaves out
CHECKED = 1e-2  # of a talker's usual energy; the promise holds from there


class Conditions(NamedTuple):
    senders: int = 24
    signal_bytes: int = 320
    loss: float = 0.002  # of blocks, after all repair
    # Off, so that a replay scores the filter and not the radio. Training draws it, to teach the filter missing nodes;
    # that gain was not measured. No journal entry covers it.
    outages_per_s: float = 0.0  # in which several nodes are not heard for a while
    raw_share: float = 1.0  # of references that are as if the head's own, and so never coded or lost
    # Off, since it is off on the mesh: `NodeSettings.danse` says why. Turn it on to train or replay the weights for
    # `--danse`. See journal/danse-between-groups.md.
    danse: bool = False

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

    frame: int
    tracks: list[Track]
    is_own: NDArray[np.bool_]  # the head could emit it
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
    turns = spoken[:, slots[-1] - 1] - spoken[:, slots[0] - 1] + 1e-3
    home, groups = int(random.choice(len(turns), p=turns / turns.sum())), _GroupSignals(example, conditions, random)
    channels: list[Channel] = []
    for slot in slots:
        since = max((at for at in example.tracks if at <= slot), default=None) if slot == slots.start else slot
        if since in example.tracks:
            moves, tracks = {track.stream: track.moves for track in tracks}, example.tracks[since]
            for track in tracks:
                if moves.get(track.stream, track.moves) != track.moves:
                    separator.forget(track.stream)
            if not tracks:
                separator.arrange([], {}, ())
                continue
            own = min(tracks, key=lambda track: (track.talker != home, track.is_spare, (track.stream + home) % 7))
            channels = _channels(tracks, own.nodes, conditions.senders, example.microphones)
            references = {track.stream: (track.nodes[0], 0) for track in tracks}
            if conditions.danse:
                references |= {track.stream: (track.nodes[0], GROUP_MIC) for track in tracks if track is not own}
            used = [channel for channel in channels if channel[0] in own.nodes or not conditions.danse]
            separator.arrange(used, references, references)
            separator.aim({track.stream: track.paths for track in tracks})
        if tracks:
            blocks = radio.blocks(channels, tracks, slot)
            fused = groups.blocks(tracks, blocks, slot) if conditions.danse else {}
            estimates = separator.push(blocks | fused, {})
            is_own = np.array([track is own or not conditions.danse for track in tracks])
            named = {node for each in estimates.values() for channel in each.channels for node in groups.nodes(channel)}
            yield estimates, _labels(example, tracks, is_own, sorted(named), slot, usual, spoken)


def _channels(tracks: list[Track], own: tuple[int, ...], senders: int, microphones: int) -> list[Channel]:
    """As the head of the group `own` would order them."""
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


class _GroupSignals:
    """Every group's fused signal. Each adapts to its talker's true image, where a real head has only its estimate."""

    def __init__(self, example: Example, conditions: Conditions, random: Generator) -> None:
        self._example, self._conditions, self._random = example, conditions, random
        self._fusions: dict[tuple[int, ...], DanseFusion] = {}  # by the nodes that are fused, the reference first
        self._floors = [codec.NoiseFloor() for _ in range(example.nodes)]
        self._before: dict[Channel, Samples] = {}

    def nodes(self, channel: Channel) -> tuple[int, ...]:
        fused = (nodes for nodes in self._fusions if (nodes[0], GROUP_MIC) == channel)
        return next(fused, channel[:1])

    def blocks(self, tracks: list[Track], heard: dict[Channel, Samples], slot: int) -> dict[Channel, Samples]:
        groups = [(track.nodes[0], *sorted(track.nodes[1:FUSED_MEMBERS])) for track in tracks]
        self._fusions = {it: self._fusions.get(it) or DanseFusion(len(it), GROUP_APERTURE) for it in groups}
        coded, silence = {}, np.zeros(BLOCK, np.float32)
        for nodes, fusion in self._fusions.items():
            own = np.array([heard.get((node, 0), silence) for node in nodes])
            fused, floor = fusion.fuse(own, all((node, 0) in heard for node in nodes)), self._floors[nodes[0]]
            if (nodes[0], 0) in heard and self._random.random() >= self._conditions.loss:
                floor.update(fused)
                coded[nodes[0], GROUP_MIC] = codec.encode(fused, 0.7 * floor.rms, self._conditions.signal_bytes)
        blocks = codec.decode_each(coded)
        before, self._before = self._before, heard | blocks
        windows = {it: np.append(before[it], block) for it, block in self._before.items() if it in before}
        for track, (nodes, fusion) in zip(tracks, self._fusions.items(), strict=True):
            speaks = track.talker is not None and self._example.energies.in_turn[track.talker, slot - 1]
            if speaks and all((node, 0) in windows for node in nodes):
                others = {it[0]: windows.get((it[0], GROUP_MIC), np.tile(silence, 2)) for it in groups if it != nodes}
                target = self._example.image_window(track.talker, nodes[0], slot)
                fusion.learn(np.array([windows[node, 0] for node in nodes]), others, target)
        return blocks


def _labels(
    example: Example,
    tracks: list[Track],
    is_own: NDArray[np.bool_],
    used: list[int],
    slot: int,
    usual: Floats,
    spoken: Floats,
) -> Labels:
    energies, frame, rows = example.energies, slot - 1, np.arange(len(tracks))
    is_real = np.array([track.talker is not None for track in tracks])
    talkers, references = [track.talker or 0 for track in tracks], [track.nodes[0] for track in tracks]
    image = energies.image[talkers, :, frame] * is_real[:, None]
    snr = image / (energies.noise[talkers, :, frame] + 1e-14)
    in_turn = energies.in_turn[talkers, frame] & is_real & is_own
    typical = np.median(usual.max(1))
    return Labels(
        frame,
        tracks,
        is_own,
        analyse(np.array([example.image_window(track.talker, track.nodes[0], slot) for track in tracks])),
        image[rows, references],
        np.where(is_real, np.maximum(usual[talkers, references], 0.02 * typical), typical),
        in_turn,
        in_turn & (spoken[talkers, frame] > WARM_UP_FRAMES),
        snr[rows, references],
        snr[:, used].max(1),
    )
