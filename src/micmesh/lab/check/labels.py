"""The first promise: frames say truly where they come from, and epochs only rise."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

import msgspec
import numpy as np

from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import History, Stream
from micmesh.lab.check.matching import coding_allowance
from micmesh.lab.check.run import Run
from micmesh.lab.check.signals import Mask, decibels
from micmesh.lab.check.sound import Sound
from micmesh.lab.check.truth import Truth

_MOST_CLEANING_DB = 3.0


class _Plan(msgspec.Struct):
    room: str
    node: int
    epoch: int
    groups: dict[str, tuple[int, ...]]


def flag(findings: Findings, name: str, stream: Stream, wrong: Mask, **columns: np.ndarray) -> None:
    """Notes a broken promise for each wrong frame, with that frame's value from each column."""
    for row in np.flatnonzero(wrong).tolist():
        values = {key: column[row].item() for key, column in columns.items()}
        values |= {key: round(value, 4) for key, value in values.items() if isinstance(value, float)}
        frame = stream.frames[row]
        findings.add(
            name,
            stream=stream.id,
            seq=int(frame["seq"]),
            reference=int(frame["reference"]),
            **stream.label(row)._asdict(),
            **values,
        )


def differs_from_recording(sound: Sound, truth: Truth) -> Mask:
    """The frames that name one node, are not silent, and are not what that node's microphone recorded."""
    sums, frames = sound.sums, sound.stream.frames
    single = sound.stream.single & ~sound.silent
    allowed = np.zeros(len(frames))
    allowed[single] = coding_allowance(truth, frames[single], sums["mic"][single])
    cleaned = sound.in_turn & (decibels(sums["mic_noise"], sums["plain_error"]) > _MOST_CLEANING_DB)
    # A loud neighbour's ringing can feign that. To be so much cleaner, a frame must differ from the recording.
    cleaned &= sums["mic_error"] > (1 - 10 ** (-_MOST_CLEANING_DB / 20)) ** 2 * sums["mic_noise"]
    return np.asarray(single & ((sums["mic_error"] > allowed) | cleaned))


def check_frame_labels(sound: Sound, truth: Truth, findings: Findings) -> None:
    stream, frames = sound.stream, sound.stream.frames
    pairs, which = np.unique(np.stack([frames["label"], frames["reference"]], 1), axis=0, return_inverse=True)
    among = np.array([reference in stream.labels[label].nodes for label, reference in pairs])[which.ravel()]
    flag(findings, "labels_reference", stream, ~among & ~frames["lost"])
    lower = np.diff(frames["epoch"], prepend=frames["epoch"][0]) < 0
    flag(findings, "labels_epoch_down", stream, lower, epoch=frames["epoch"])
    match_db = decibels(sound.sums["mic"], sound.sums["mic_error"])
    wrong = differs_from_recording(sound, truth) & ~frames["degraded"]
    flag(findings, "labels_single_node", stream, wrong, at_s=sound.timing.starts_s, match_db=match_db)


def check_epochs(run: Run, room: str, history: History, findings: Findings) -> None:
    for before, after in pairwise(history.groupings):
        if after.epoch < before.epoch:
            findings.add("labels_epoch_down", at_s=after.received_s, epoch=after.epoch, after_epoch=before.epoch)
    streams_of: defaultdict[tuple[int, int], dict[str, str]] = defaultdict(dict)
    for epoch, stream, nodes, source in _memberships(run, room, history):
        for node in nodes:
            streams_of[epoch, node].setdefault(stream, source)
    for (epoch, node), streams in streams_of.items():
        if len(streams) > 1:
            findings.add("labels_two_groups", epoch=epoch, node=node, streams=streams)


def _memberships(run: Run, room: str, history: History) -> Iterator[tuple[int, str, tuple[int, ...], str]]:
    """Every claim that some nodes were a stream's group in an epoch, and who made it."""
    for grouping in history.groupings:
        yield from ((grouping.epoch, name, nodes, "a groups event") for name, nodes in grouping.groups.items())
    for plan in run.log("plans.jsonl", _Plan, room):
        yield from ((plan.epoch, name, nodes, f"node {plan.node}'s plan") for name, nodes in plan.groups.items())
    for stream in history.streams:
        frames = stream.frames
        for epoch, label in np.unique(np.stack([frames["epoch"], frames["label"]], 1), axis=0).tolist():
            yield epoch, stream.id, stream.labels[label].nodes, "a frame"
