"""Which recovered versions a new gateway adopts, and so publishes again unchanged. Each list of entries is in order."""

from collections import defaultdict
from collections.abc import Iterable
from typing import TypeAlias

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.playout.stream import WINDOW
from micmesh.gateway.replication.checkpoint import Checkpoint
from micmesh.gateway.versions import Entry, Position
from micmesh.protocol.messages import FrameVersion, Progress, ReplicaSet

Adoptions: TypeAlias = dict[int, tuple[Position, list[Entry]]]  # by stream: where it starts, and what follows on


def by_stream(entries: Iterable[Entry], checkpoint: Checkpoint | None = None) -> defaultdict[int, list[Entry]]:
    released_before = checkpoint.replica_set.release_before if checkpoint and checkpoint.replica_set else 0.0
    found = defaultdict(list)
    for entry in entries:
        if entry.version.emitted_at >= released_before:  # or it is from the disk of a node that was long switched off
            found[entry.version.stream].append(entry)
    return found


def next_seq(position: Position, run: list[Entry]) -> int:
    return run[-1].version.seq + 1 if run else position.seq


def after_the_archive(checkpoint: Checkpoint, entries: Iterable[Entry], known: ReplicaSet | None) -> Adoptions:
    """Every open stream, from where the archive leaves it."""
    found, adoptions = by_stream(entries, checkpoint), {}
    published = known.progress.published | known.progress.ended if known else {}
    for stream in sorted(checkpoint.positions.keys() | found.keys()):
        position = checkpoint.positions.get(stream)
        if not (position and position.ended):
            position, run = _following_on(position, found[stream], published.get(stream, 0))
            if position is not None:
                adoptions[stream] = position, run
    return adoptions


def from_the_tails(progress: Progress, entries: Iterable[Entry]) -> Adoptions:
    """The streams whose recovered frames reach at least as far as the predecessor is known to have published."""
    adoptions = {}
    for stream, found in by_stream(entries).items():
        published, seqs = progress.published.get(stream, 0), {entry.version.seq for entry in found}
        first_seq = published
        while first_seq - 1 in seqs:
            first_seq -= 1
        found = [entry for entry in found if entry.version.seq >= first_seq]
        if found and found[0].version.seq == first_seq:
            position, run = _following_on(_before(found[0].version), found, published)
            if position is not None and next_seq(position, run) >= published:
                adoptions[stream] = position, run
    return adoptions


def _before(version: FrameVersion) -> Position:
    return Position(version.seq, version.slot, version.epoch, version.reference, 0.0, version.captured_at - SLOT_S)


def _following_on(
    position: Position | None, entries: list[Entry], published: int
) -> tuple[Position | None, list[Entry]]:
    """Frames are published in order, so nothing was published after one that is missing, or after a step back in epoch.

    The exception is a missing frame that is known to have been published, and so has been lost. The run goes on past
    it, and readers of the archive get a `gap`.
    """
    if entries:  # a gateway announces no frame until the one that is `WINDOW` earlier has been published
        published = max(published, entries[-1].version.seq + 1 - WINDOW)
    run: list[Entry] = []
    reached = position
    for entry in entries:
        version, due = entry.version, reached.seq if reached else 0
        if version.seq != due and not due < min(version.seq, published):
            continue
        if reached is None or (not run and version.seq >= due + WINDOW):
            reached = position = _before(version)
        if version.slot - reached.slot == version.seq - reached.seq and version.epoch >= reached.epoch:
            run.append(entry)
            reached = reached.after(version)
    return position, run
