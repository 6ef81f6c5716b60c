"""The second promise: a saved frame was on two disks, is in the archive, and has one content everywhere."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from micmesh.archive.copy import read_copy
from micmesh.common import Floats
from micmesh.events import Frame, digest
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import History, Stream, Table
from micmesh.lab.check.labels import flag
from micmesh.lab.check.run import Run
from micmesh.lab.check.signals import Indices, chunks
from micmesh.lab.scenario import Room

_CLOCK_RESOLUTION_S = 2e-6  # times are logged to a microsecond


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


def _read_archive(run: Run, room: str, findings: Findings) -> NDArray[np.void]:
    """The stream, seq and digest of each archived frame, the digest worked out afresh from what was stored."""
    table = Table(stream="q", seq="q", digest="q")
    try:
        for frame in read_copy(run.folder / "archive", room):
            if isinstance(frame, Frame):
                found = digest(
                    frame.stream, frame.seq, frame.epoch, frame.nodes, frame.reference, frame.degraded, frame.pcm
                )
                table.add(hash(frame.stream), frame.seq, hash(found))
    except ValueError as error:
        findings.add("saved_not_archived", why=str(error))
    return table.array()


def _can_save_at_the_end(run: Run, room: Room) -> bool:
    """Whether a gateway and two of the archive's three servers were up when the sound ended."""
    lasting = [fault for fault in run.faults_in(room.name) if fault.until_s > run.scenario.duration_s]
    gateways_down = sum(fault.target == "gateway" and fault.stops_process for fault in lasting)
    servers_down = {server for fault in lasting for server in fault.servers}
    return gateways_down <= room.standby_gateway and len(servers_down) <= 1


def check_saved(run: Run, room: Room, history: History, findings: Findings) -> None:
    table = Table(stream="q", seq="q", digest="q", node="q", at_s="d")
    for sync in run.log("syncs.jsonl", _Sync, room.name):
        table.add(hash(str(sync.stream)), sync.seq, hash(sync.digest), sync.node, sync.at - run.started_at)
    syncs = table.array()
    synced_s = _Lookup(_key(syncs["stream"], syncs["seq"], syncs["digest"], syncs["node"]), syncs["at_s"])
    archive = _read_archive(run, room.name, findings)
    can_save = _can_save_at_the_end(run, room)

    live = {stream.id: stream.frames for stream in history.streams}
    for name in live | history.saved:
        archived = archive[archive["stream"] == hash(name)]
        readings = [rows for rows in (live.get(name), history.saved.get(name), archived) if rows is not None]
        versions = np.unique(np.concatenate([np.stack([rows["seq"], rows["digest"]], 1) for rows in readings]), axis=0)
        for seq in np.unique(versions[1:, 0][np.diff(versions[:, 0]) == 0]).tolist():
            findings.add("saved_changed", stream=name, seq=seq)
        saved = history.saved.get(name)
        if can_save and name in live:
            accounted = archived["seq"] if saved is None else np.union1d(archived["seq"], saved["seq"])
            for seq in np.setdiff1d(live[name]["seq"], accounted).tolist():
                findings.add("saved_live_not_archived", stream=name, seq=seq)
        if saved is None:
            continue
        for seq in np.setdiff1d(saved["seq"], archived["seq"]).tolist():
            findings.add("saved_not_archived", stream=name, seq=seq)
        keepers = np.stack([saved["first"], saved["second"]])
        times_s = synced_s[_key(hash(name), saved["seq"], saved["digest"], keepers)]
        early = (times_s.max(axis=0) > saved["received_s"] + _CLOCK_RESOLUTION_S) | (keepers[0] == keepers[1])
        for row in np.flatnonzero(early):
            findings.add(
                "saved_not_synced",
                stream=name,
                seq=int(saved["seq"][row]),
                on=keepers[:, row].tolist(),
                saved_s=float(saved["received_s"][row]),
                synced_s=times_s[:, row].tolist(),
            )
