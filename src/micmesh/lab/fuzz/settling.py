"""Promises 2 and 3 after the run: the archive has all that the client got, and takeovers join streams end to end."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import combinations, pairwise

import numpy as np

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Saved, plan_id_of
from micmesh.lab.emulation.memory_archive import MemoryServer
from micmesh.lab.fuzz.promises import STEP_S, Chains, Promises, name
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol.runs import runs_of

_LONGEST_REPEAT_S = 1.0
_LEAST_SPEECH_S = 2.0  # a stream that is planned for less may be a duplicate, and is given no frames
_Streams = Mapping[str, Sequence[Frame]]


def settle(promises: Promises, history: Sequence[Event], living: Sequence[MemoryServer]) -> None:
    """`history` is what a reader of the archive gets once even the servers that were not `living` have been started."""
    archived = _read(promises, history)
    links = [*promises.links, *(event for event in history if isinstance(event, SameTalker))]
    linked = Chains(links)
    _check_ends(promises)
    _check_kept(promises, archived, history, linked, living)
    for chain in Chains(link for link in promises.links if link.takeover).all():
        for hole in _check_joins(promises, chain, promises.heard, "live"):
            promises.require(False, "order_gap", f"live, {chain} lack the sound of {hole:.2f} s")
    for chain in Chains(link for link in links if link.takeover).all():
        for hole in _check_joins(promises, chain, archived, "in the archive"):
            is_owed = promises.damage.could_be_fetched(hole) and not _was_saved(promises, chain, hole)
            is_owed &= not _has_moment(archived, linked.of(chain[0]), STARTED_AT + hole)
            promises.require(not is_owed, "order_gap", f"in the archive, {chain} lack the sound of {hole:.2f} s")
    for chain in Chains(link for link in links if plan_id_of(link.stream) == plan_id_of(link.earlier)).all():
        _check_holes(promises, chain, archived)
    _check_speech(promises, archived)


def _check_speech(promises: Promises, archived: _Streams) -> None:
    """Each talker's speech that a living node recorded is in a stream of its own, whether or not a link leads to it."""
    saved = (promises.told[key] for key in promises.saved_s)  # the loss of those is a matter for promise 2
    frames = [*saved, *(frame for frames in archived.values() for frame in frames)]
    kept = defaultdict[int, set[int]](set)  # by step, the plan ids
    for frame in (it for it in frames if not it.lost):
        kept[round((frame.captured_at - STARTED_AT) / STEP_S)].add(plan_id_of(frame.stream))
    owed = {
        round(at_s / STEP_S): it for at_s, it in promises.talkers_at_s.items() if promises.damage.could_be_fetched(at_s)
    }
    for steps in runs_of(sorted(step for step, talkers in owed.items() if len(kept[step]) < talkers)):
        span = f"{steps.start * STEP_S:.1f} to {steps.stop * STEP_S:.1f} s"
        promises.require(len(steps) * STEP_S < _LEAST_SPEECH_S, "speech_missing", f"a talker has no stream from {span}")


def _check_holes(promises: Promises, chain: Sequence[str], archived: _Streams) -> None:
    """A plain link leaves no gap either. Sound that no node within reach had is owed once one of them returns."""
    damage = promises.damage
    for hole in _holes(frame for stream in chain for frame in archived.get(stream, ())):
        if damage.kept_time_since(hole[0]):
            owed = [it for it in hole if damage.could_be_fetched(it) and not _was_saved(promises, chain, it)]
            promises.require(not owed, "order_gap", f"the linked streams {chain} lack the sound of {owed[:1]} s")


def _read(promises: Promises, history: Iterable[Event]) -> _Streams:
    streams, next_seqs, epoch = defaultdict[str, list[Frame]](list), Counter[str](), 0
    for event in history:
        match event:
            case Frame(stream=stream, seq=first) | Gap(stream=stream, first=first):
                promises.require(first <= next_seqs[stream], "order_gap", f"history skips to {stream}:{first}")
                promises.require(first >= next_seqs[stream], "order_repeat", f"history goes back to {stream}:{first}")
                next_seqs[stream] = (event.last if isinstance(event, Gap) else first) + 1
            case Groups():
                promises.require(event.epoch >= epoch, "labels_epoch_down", f"history goes back to {event.epoch}")
                epoch = event.epoch
            case End():
                promises.require(promises.ends.get(event.stream, event.seq) == event.seq, "order_repeat", event)
        if isinstance(event, Frame):
            told = promises.told.get((event.stream, event.seq))
            is_as_told = told and told.digest == event.digest and event.is_intact()
            promises.require(is_as_told, "saved_changed", f"the archive's {name(event)} is not what was published")
            streams[event.stream].append(event)
        elif isinstance(event, Saved | Groups):
            promises.see_told(event, STARTED_AT + promises.damage.calm_from_s)
    return streams


def _check_ends(promises: Promises) -> None:
    for stream in promises.open:
        promises.require(promises.has_vanished(stream), "order_unfinished", f"{stream} has no end and no successor")
        promises.counts.update(vanished_streams=1)
    for stream, seq in promises.ends.items():
        frames = promises.heard.get(stream)
        promises.require(not frames or seq == frames[-1].seq, "order_gap", f"{stream} does not end with its last frame")


def _check_kept(
    promises: Promises, archived: _Streams, history: Sequence[Event], linked: Chains, living: Sequence[MemoryServer]
) -> None:
    gaps = [event for event in history if isinstance(event, Gap)]
    lengths = Counter({it.earlier: it.from_seq or 0 for it in history if isinstance(it, SameTalker) and it.takeover})
    lengths |= Counter({it.stream: it.seq + 1 for it in history if isinstance(it, End)})
    kept = {(frame.stream, frame.seq) for frames in archived.values() for frame in frames}
    for key in promises.saved_s.keys() - kept:
        frame = promises.told[key]
        promises.require(promises.is_excused(frame), "saved_not_archived", f"{name(frame)} is not in the archive")
        has_gap = any(gap.stream == frame.stream and gap.first <= frame.seq <= gap.last for gap in gaps)
        is_traceless = frame.seq >= lengths[frame.stream] and promises.has_left_no_trace(frame)
        promises.require(has_gap or is_traceless, "saved_no_gap", f"history has no gap for {name(frame)}")
        promises.counts.update(saved_destroyed=1, saved_destroyed_without_trace=not has_gap)
    for key, frame in promises.unsaved.items():
        is_cut_off = not promises.damage.servers_with(frame, living) and promises.damage.excuses_unsaved(frame)
        if key in kept and not is_cut_off:
            promises.require(False, "saved_never_said", f"{name(frame)} is archived, and the client was not told")
        elif key not in promises.saved_s:
            promises.require(promises.is_excused(frame), "saved_live_not_archived", name(frame))
            is_made_good = _has_moment(archived, linked.of(frame.stream) - {frame.stream}, frame.captured_at)
            is_owed = promises.damage.could_be_fetched(frame.captured_at - STARTED_AT)
            promises.require(is_made_good or not is_owed, "saved_moment_missing", name(frame))
            promises.counts.update(unsaved_live_frames=1, unsaved_and_not_made_good=not is_made_good)


def _check_joins(promises: Promises, chain: Sequence[str], streams: _Streams, where: str) -> Iterator[float]:
    """Checks the repeats and the epochs of a chain, and yields the true time of each frame that it lacks."""
    times_s = {it: np.array([frame.captured_at - STARTED_AT for frame in streams[it]]) for it in chain if it in streams}
    for one, other in combinations(times_s, 2):
        before_s, after_s = (np.searchsorted(times_s[other], times_s[one] + side * SLOT_S / 2) for side in (-1, 1))
        repeated_s = np.count_nonzero(after_s > before_s) * SLOT_S
        promises.require(repeated_s <= _LONGEST_REPEAT_S, "order_repeat", f"{where}, {one} and {other} share over 1 s")
    earlier = {link.stream: link.earlier for link in promises.links if link.takeover}
    for later in times_s:
        stream = earlier.get(later)
        while stream is not None and stream not in times_s:  # a gateway may die before its stream's first frame
            stream = earlier.pop(stream, None)
        rises = stream is None or streams[later][0].epoch >= streams[stream][-1].epoch
        promises.require(rises, "labels_epoch_down", f"{where}, {later} goes back in epoch from {stream}")
    for holes in _holes(frame for stream in times_s for frame in streams[stream]):
        yield from holes


def _holes(frames: Iterable[Frame]) -> Iterator[list[float]]:
    """The true times of each run of frames that is missing between those."""
    for before_s, after_s in pairwise(sorted(frame.captured_at - STARTED_AT for frame in frames)):
        if after_s - before_s > 1.5 * SLOT_S:
            yield np.arange(before_s + SLOT_S, after_s - SLOT_S / 2, SLOT_S).tolist()


def _has_moment(archived: _Streams, streams: Iterable[str], unix_s: float) -> bool:
    frames = (frame for stream in streams for frame in archived.get(stream, ()))
    return any(abs(frame.captured_at - unix_s) <= SLOT_S / 2 and not frame.lost for frame in frames)


def _was_saved(promises: Promises, chain: Sequence[str], true_s: float) -> bool:
    """Whether a moment is that of a saved frame. Its loss is then a matter for promise 2, and history has a gap."""
    for frames in filter(None, map(promises.heard.get, chain)):
        seq = round((STARTED_AT + true_s - frames[0].captured_at) / SLOT_S)
        if any((frames[0].stream, near) in promises.saved_s for near in (seq - 1, seq, seq + 1)):
            return True
    return False
