"""Which recovered versions a new gateway adopts, and so publishes again unchanged. Each list of entries is in order."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import TypeAlias

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.playout.stream import WINDOW
from micmesh.gateway.replication.checkpoint import Checkpoint
from micmesh.gateway.versions import Entry, Position
from micmesh.protocol.messages import FrameVersion, Progress

Adoptions: TypeAlias = dict[int, tuple[Position, list[Entry]]]  # by stream: where it starts, and what follows on


def by_stream(entries: Iterable[Entry], checkpoint: Checkpoint | None = None) -> defaultdict[int, list[Entry]]:
    released_before = checkpoint.replica_set.release_before if checkpoint and checkpoint.replica_set else 0.0
    found = defaultdict(list)
    for entry in entries:
        if entry.version.emitted_at >= released_before:  # or it is from the disk of a node that was long switched off
            found[entry.version.stream].append(entry)
    return found


def after_the_archive(checkpoint: Checkpoint, entries: Iterable[Entry]) -> Adoptions:
    """Every open stream, from where the archive leaves it."""
    found, adoptions = by_stream(entries, checkpoint), {}
    for stream in sorted(checkpoint.positions.keys() | found.keys()):
        position = checkpoint.positions.get(stream)
        if not (position and position.ended):
            position, run = _following_on(position, found[stream])
            if position is not None:
                adoptions[stream] = position, run
    return adoptions


def past_the_holes(adoptions: Adoptions, found: Mapping[int, list[Entry]]) -> Adoptions:
    """For the streams that were surely published beyond a frame that is gone, the last run that was."""
    later = {}
    for stream, (position, run) in adoptions.items():
        seqs = {entry.version.seq for entry in found.get(stream, ())}
        published_to = max(seqs, default=0) - WINDOW
        first_seq = max((seq for seq in seqs if seq <= published_to), default=0)
        while first_seq - 1 in seqs:
            first_seq -= 1
        if first_seq > position.seq + len(run):
            entries = [entry for entry in found[stream] if entry.version.seq >= first_seq]
            position = _before(entries[0].version)
            later[stream] = position, _following_on(position, entries)[1]
    return later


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
            position, run = _following_on(_before(found[0].version), found)
            if position is not None and position.seq + len(run) >= published:
                adoptions[stream] = position, run
    return adoptions


def _before(version: FrameVersion) -> Position:
    return Position(version.seq, version.slot, version.epoch, version.reference, 0.0, version.captured_at - SLOT_S)


def _following_on(position: Position | None, entries: list[Entry]) -> tuple[Position | None, list[Entry]]:
    """Frames are published in order, so nothing was published after a gap, or after a step back in epoch."""
    run: list[Entry] = []
    reached = position
    for entry in entries:
        version = entry.version
        begins = reached is None and version.seq == 0
        # Only what was published can be that far ahead: the archive has lost more than the nodes still hold.
        after_a_hole = not run and version.seq >= (reached.seq if reached else 0) + WINDOW
        if begins or after_a_hole:
            reached = position = _before(version)
        if reached and (version.seq, version.slot) == (reached.seq, reached.slot) and version.epoch >= reached.epoch:
            run.append(entry)
            reached = reached.after(version)
    return position, run
