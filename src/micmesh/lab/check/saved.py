"""The second promise: a saved frame was on two disks, is in the archive, and has one content everywhere."""

from collections.abc import Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from micmesh.common import Floats
from micmesh.events import digest
from micmesh.lab.check.archived import Archived
from micmesh.lab.check.damage import Damage
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import History, Stream, Table
from micmesh.lab.check.labels import flag
from micmesh.lab.check.run import Run
from micmesh.lab.check.signals import Indices, Mask, chunks
from micmesh.lab.check.sound import Sound
from micmesh.lab.check.takeovers import is_made_good

_CLOCK_RESOLUTION_S = 2e-6  # times are logged to a microsecond
_LAST_EMITTED_S, _LAST_SAVED_S = 6.0, 10.0  # after a run's sound: what left by the first is saved by the second


class _Sync(msgspec.Struct):
    room: str
    node: int
    at: float
    stream: str | int
    seq: int
    digest: str


class _Lookup:
    """The least value that was noted for each key."""

    def __init__(self, keys: Indices, values: Floats) -> None:
        order = np.lexsort((values, keys))
        self._keys, self._values = np.append(keys[order], 0), np.append(values[order], np.inf)

    def __getitem__(self, keys: Indices) -> Floats:
        """Infinite for a key that was never noted."""
        places = np.searchsorted(self._keys[:-1], keys)
        return np.where(self._keys[places] == keys, self._values[places], np.inf)


def _key(*parts: Indices | int) -> Indices:
    """Mixes whole numbers into 64 bits."""
    key = np.zeros(1, np.int64)
    for part in parts:
        key = (key ^ part) * np.int64(0x2545F4914F6CDD1D)
        key ^= key >> 29
    return key


def first_saved_s(history: History, stream: Stream) -> Floats:
    """When each frame was acknowledged, or infinity."""
    if (saved := history.saved.get(stream.id)) is None:
        return np.full(len(stream), np.inf)
    return _Lookup(saved["seq"], saved["received_s"])[stream.frames["seq"]]


def check_content(stream: Stream, findings: Findings) -> None:
    """Recomputes each frame's digest from the recorded audio and labels."""
    wrong = np.zeros(len(stream), bool)
    columns = ["seq", "epoch", "label", "reference", "degraded", "digest"]
    for chunk in chunks(stream.edges, 60):
        edges = stream.edges[chunk.start : chunk.stop + 1]
        audio = np.split(stream.pcm(edges[0], edges[-1]).astype("<i2"), edges[1:-1] - edges[0])
        wrong[chunk] = [
            hash(digest(stream.id, seq, epoch, stream.labels[label].nodes, reference, degraded, pcm.tobytes())) != said
            for (seq, epoch, label, reference, degraded, said), pcm in zip(
                stream.frames[columns][chunk].tolist(), audio, strict=True
            )
        ]
    flag(findings, "saved_content", stream, wrong)


def check_saved(
    run: Run,
    room: str,
    history: History,
    sounds: Mapping[str, Sound],
    archived: Archived,
    damage: Damage,
    findings: Findings,
) -> int:
    """Returns how many live frames the archive lacks with the promise's leave."""
    table = Table(stream="q", seq="q", digest="q", node="q", at_s="d")
    for sync in run.log("syncs.jsonl", _Sync, room):
        table.add(hash(str(sync.stream)), sync.seq, hash(sync.digest), sync.node, sync.at - run.started_at)
    syncs = table.array()
    synced_s = _Lookup(_key(syncs["stream"], syncs["seq"], syncs["digest"], syncs["node"]), syncs["at_s"])
    for name in sounds.keys() | history.saved.keys() | archived.streams.keys():
        live = sounds[name].stream.frames if name in sounds else None
        _check_one_content(name, [live, history.saved.get(name), archived.frames(name)], findings)
    for name, saved in history.saved.items():
        for seq in np.setdiff1d(saved["seq"], archived.frames(name)["seq"]).tolist():
            findings.add("saved_not_archived", stream=name, seq=seq)
        _check_keepers(name, saved, synced_s, findings)
    excused = 0
    for sound in sounds.values():
        stream = sound.stream
        unsaved = np.isinf(first_saved_s(history, stream))
        missing = unsaved & ~np.isin(stream.frames["seq"], archived.frames(stream.id)["seq"])
        may_lack = _may_lack(stream, missing, history, syncs, damage) if damage.can_archive else missing
        excused += int(may_lack.sum())
        flag(findings, "saved_live_not_archived", stream, missing & ~may_lack)
        flag(findings, "saved_never_said", stream, unsaved & ~missing & damage.can_save)
        is_due = stream.frames["emitted_s"] < run.scenario.duration_s + _LAST_EMITTED_S
        is_late = first_saved_s(history, stream) > run.scenario.duration_s + _LAST_SAVED_S
        flag(findings, "saved_late", stream, is_due & is_late & ~unsaved & damage.can_save)
        if may_lack.any() and damage.can_archive:
            holes = may_lack & damage.recorded(sound.spans_s, np.inf)
            holes &= ~is_made_good(sound.spans_s, stream.id, history, sounds, archived)
            flag(findings, "saved_moment_missing", stream, holes, at_s=sound.timing.starts_s)
    return excused


def _check_one_content(stream: str, readings: list[NDArray[np.void] | None], findings: Findings) -> None:
    pairs = [np.stack([rows["seq"], rows["digest"]], 1) for rows in readings if rows is not None]
    versions = np.unique(np.concatenate(pairs), axis=0)
    for seq in np.unique(versions[1:, 0][np.diff(versions[:, 0]) == 0]).tolist():
        findings.add("saved_changed", stream=stream, seq=seq)


def _check_keepers(stream: str, saved: NDArray[np.void], synced_s: _Lookup, findings: Findings) -> None:
    """A `saved` may come twice and name other nodes, but each must be true when it comes."""
    keepers = np.stack([saved["first"], saved["second"]])
    times_s = synced_s[_key(hash(stream), saved["seq"], saved["digest"], keepers)]
    early = (times_s.max(axis=0) > saved["received_s"] + _CLOCK_RESOLUTION_S) | (keepers[0] == keepers[1])
    for row in np.flatnonzero(early):
        findings.add(
            "saved_not_synced",
            stream=stream,
            seq=int(saved["seq"][row]),
            on=keepers[:, row].tolist(),
            saved_s=float(saved["received_s"][row]),
            synced_s=times_s[:, row].tolist(),
        )


def _may_lack(stream: Stream, missing: Mask, history: History, syncs: NDArray[np.void], damage: Damage) -> Mask:
    may_lack, own = np.zeros(len(stream), bool), syncs[syncs["stream"] == hash(stream.id)]
    replaced = any(takeover.earlier == stream.id for takeover in history.takeovers)
    for row in np.flatnonzero(missing):
        frame = stream.frames[row]
        copies = own[(own["seq"] == frame["seq"]) & (own["digest"] == frame["digest"])]
        may_lack[row] = damage.excuses(frame["emitted_s"], replaced, copies, syncs)
    return may_lack
