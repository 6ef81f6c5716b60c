"""Promises 1 to 3, held against what clients, disks and the archive see. It looks inside no station."""

import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from micmesh.archive.log import Batch
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S
from micmesh.events import End, Event, Frame, Groups, Saved
from micmesh.lab.fuzz.stubs import LEVEL_A_SECOND, level
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol import wal_records

ON_TIME_S = 0.25
_BACKLOG_AGE_S = 45.0  # an older frame is of a stream that is being finished behind the live ones
_Key = tuple[str, int]


@dataclass
class Promises:
    surely_recorded: Callable[[float], bool]  # whether a node that is still alive recorded that true time
    on_event: Callable[[Event], None]
    archive: list[Batch] = field(default_factory=list)  # as it was read back after the run
    broken: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    live: dict[_Key, Frame] = field(default_factory=dict)
    unsaved: dict[_Key, Frame] = field(default_factory=dict)
    good_in_a_row: int = 0  # frames that came on time and not degraded
    saved_until: float = -math.inf  # the latest time of capture of a frame that was called saved
    highest_epoch: int = 0  # of any `groups` event
    may_save_anew: bool = False  # every archive server has lost a batch, so its frames may be saved on other nodes
    _saves: dict[_Key, Saved] = field(default_factory=dict)
    _reached: dict[str, float] = field(default_factory=dict)  # by open stream, its last frame's time of capture
    _ends: dict[str, int] = field(default_factory=dict)
    _seats: dict[tuple[int, int], str] = field(default_factory=dict)  # by (epoch, node), its stream
    _synced: set[tuple[int, str, int, str]] = field(default_factory=set)

    def require(self, holds: object, breach: str, what: object) -> None:
        if not holds:
            self.broken.append(f"{breach}: {what}")

    def see_groups(self, epoch: int, groups: Mapping[str, Sequence[int]]) -> None:
        for stream, nodes in groups.items():
            for node in nodes:
                seat = self._seats.setdefault((epoch, node), stream)
                self.require(seat == stream, "labels_two_groups", f"node {node} is in two groups in epoch {epoch}")

    def see_sync(self, node: int, data: bytes) -> None:
        self._synced.update((node, str(it.stream), it.seq, it.digest.hex()) for it in wal_records.parse(data))

    def see_frame(self, frame: Frame, now_s: float, reader_since_s: float) -> None:
        key, name = (frame.stream, frame.seq), _name(frame)
        if first := self.live.get(key):
            self.require(first.digest == frame.digest, "saved_changed", f"{name} reached clients in two versions")
            return
        self.live[key] = self.unsaved[key] = frame
        self._reached[frame.stream] = frame.captured_at
        self.counts.update(frames=1, degraded=frame.degraded, lost=frame.lost)
        self.require(frame.is_intact(), "saved_content", name)
        self.require(frame.lost or frame.reference in frame.nodes, "labels_reference", name)
        if before := self.live.get((frame.stream, frame.seq - 1)):
            self.require(frame.epoch >= before.epoch, "labels_epoch_down", f"{name} goes back in epoch")
            self.require(
                abs(frame.captured_at - before.captured_at - SLOT_S) < 0.02, "order_jump", f"{name} skips time"
            )
        self.require(before or frame.seq == 0, "order_gap", f"{name} follows a gap")
        if frame.degraded:
            self._see_degraded(frame)
        else:
            self.see_groups(frame.epoch, {frame.stream: frame.nodes})
            honest = frame.emitted_at == now_s or frame.emitted_at <= reader_since_s  # or else a predecessor's
            self.require(honest, "order_emitted_at", f"{name} is backdated")
            self.require(frame.emitted_at - frame.captured_at < ON_TIME_S, "order_late", f"{name} is late")
        good = not frame.degraded and now_s - frame.captured_at <= ON_TIME_S
        if now_s - frame.captured_at < _BACKLOG_AGE_S:
            self.good_in_a_row = self.good_in_a_row + 1 if good else 0

    def _see_degraded(self, frame: Frame) -> None:
        true_s = frame.captured_at - STARTED_AT
        if frame.lost:
            self.require(not self.surely_recorded(true_s), "order_lost", f"{_name(frame)} is lost, yet was recorded")
        else:
            recorded = level(frame.reference, true_s + np.arange(BLOCK) / RATE_HZ).mean()
            matches = abs(frame.waveform.mean() - recorded) < LEVEL_A_SECOND * SLOT_S / 2
            self.require(
                matches and len(frame.nodes) == 1, "order_degraded", f"{_name(frame)} is not its node's recording"
            )

    def see_saved(self, saved: Saved) -> None:
        if frame := self.unsaved.pop((saved.stream, saved.seq), None):
            self.saved_until = max(self.saved_until, frame.captured_at)
        first = self._saves.setdefault((saved.stream, saved.seq), saved)
        self.require(first == saved or self.may_save_anew, "saved_repeat_differs", f"{_name(saved)} was saved twice")
        synced = {node for node in saved.on if (node, saved.stream, saved.seq, saved.digest) in self._synced}
        self.require(
            len(synced) == 2, "saved_not_synced", f"{_name(saved)} is on the disks of {synced}, not of {saved.on}"
        )

    def see_end(self, end: End) -> None:
        self._reached.pop(end.stream, None)
        self.require(self._ends.setdefault(end.stream, end.seq) == end.seq, "order_repeat", f"{end.stream} ends twice")

    def settle(self, archive: list[Batch]) -> None:
        """After the run: the archive reads as one unbroken session, and holds exactly what clients got."""
        self.archive = archive
        reader, stored = Reader(self), [event for batch in self.archive for event in batch.events]
        for event in stored:
            reader.follow(event)
            if isinstance(event, Saved):
                self.see_saved(event)
            elif isinstance(event, End):
                self.see_end(event)
        digests = {(event.stream, event.seq): event.digest for event in stored if isinstance(event, Frame)}
        for key, frame in self.live.items():
            kept = digests.pop(key, None)
            breach = "saved_live_not_archived" if key in self.unsaved else "saved_not_archived"
            self.require(
                kept == frame.digest, "saved_changed" if kept else breach, f"{_name(frame)} is not in the archive"
            )
        self.require(not digests, "order_gap", "the archive has frames that no client got")
        self.require(not self.unsaved, "saved_never_said", "frames were never acknowledged")
        for stream, frames in Counter(stream for stream, _ in self.live).items():
            self.require(
                self._ends.get(stream) == frames - 1, "order_unfinished", f"{stream} does not end with its last frame"
            )

    def complete_until_s(self) -> float:
        """The true time up to which every stream has been published and saved."""
        return min(self.exposed_since_s(), min(self._reached.values(), default=math.inf) - STARTED_AT)

    def exposed_since_s(self) -> float:
        """The true time of capture of the oldest frame that a client has and that is not yet saved."""
        return min((frame.captured_at for frame in self.unsaved.values()), default=math.inf) - STARTED_AT


class Reader:
    """One client of one gateway, from that gateway's start to its end."""

    def __init__(self, promises: Promises) -> None:
        self._promises = promises
        self._since_s = math.inf
        self._next_seqs: dict[str, float] = {}
        self._epoch = 0
        self._epoch_at_start = promises.highest_epoch

    def resume(self, batches_since: Callable[[float], list[Batch]]) -> None:
        """As the live API does, tells what a predecessor archived and did not live to tell."""
        for batch in batches_since(STARTED_AT + self._promises.complete_until_s()):
            for event in batch.events:
                if isinstance(event, Saved):
                    self._promises.see_saved(event)
                elif isinstance(event, End):
                    self._promises.see_end(event)

    def read(self, event: Event, now_s: float) -> None:
        self._since_s = min(self._since_s, now_s)
        self.follow(event)
        self._promises.on_event(event)
        match event:
            case Frame():
                self._promises.see_frame(event, now_s, self._since_s)
            case Groups():
                fell = f"a new gateway goes back to epoch {event.epoch}"
                self._promises.require(event.epoch >= self._epoch_at_start, "labels_epoch_down", fell)
                self._promises.highest_epoch = max(self._promises.highest_epoch, event.epoch)
            case Saved():
                self._promises.see_saved(event)
            case End():
                self._promises.see_end(event)

    def follow(self, event: Event) -> None:
        require = self._promises.require
        match event:
            case Frame():
                due = self._next_seqs.get(event.stream, event.seq)
                require(event.seq <= due, "order_gap", f"{_name(event)} is out of turn")
                require(event.seq >= due, "order_repeat", f"{_name(event)} is out of turn")
                self._next_seqs[event.stream] = event.seq + 1
            case Groups():
                require(event.epoch >= self._epoch, "labels_epoch_down", f"groups go back to epoch {event.epoch}")
                self._epoch = event.epoch
                self._promises.see_groups(event.epoch, event.groups)
            case End():
                self._next_seqs[event.stream] = math.inf


def _name(event: Frame | Saved) -> str:
    return f"frame {event.stream}:{event.seq}"
