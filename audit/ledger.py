"""The promises that can be held against the record alone: labels, epochs, order, saving and resuming."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from itertools import pairwise

from msgspec.structs import replace

from audit.doubts import FRAME_DUE_S, SAVED_DUE_S
from audit.privacy import Orders
from audit.record import Breach, Frame, Reading, Record
from audit.truth import RATE_HZ

_LONGEST_FRAME = 2048
_NOTICE_S = 0.5  # from when a node adopts a plan until that plan is in force
_STREAM_ID = re.compile(r"[\w-]+", re.ASCII)  # it must fit in a file's name, and in `from=`
_LAST_EMITTED_S, _LAST_SAVED_S = 6, 10  # after a run's sound: what left by the first is saved by the second
_SURELY_YOUNG_S = 9  # a fresh client is owed all of a stream that is under 10 s old


def check_ledger(record: Record, orders: Orders, excused: Mapping[str, Frame]) -> Iterator[Breach]:
    """`excused` has the live frames of which faults took every copy."""
    erasable = {str(frame) for reading in record.live for frame in reading.frames if orders.may_erase(frame)}
    may_lack = erasable | excused.keys()
    withheld = {str(frame) for frame in record.archive.frames if orders.may_withhold(frame)}
    for frame in record.live[0].frames:
        yield from _labels(frame)
    for reading in record.live:
        is_steady = reading is record.live[0]
        yield from _order(reading, set())
        yield from _saved(reading, record, erasable)
        yield from _notices_in_order(reading, may_lack, withheld, orders.doubted_from)
        yield from _nothing_missed(
            reading, record, may_lack | (_withheld_live(record, orders) if is_steady else withheld)
        )
        yield from _gaps(reading, record, orders, excused.keys())
        yield from _links(reading, record)
    yield from _order(record.archive, may_lack | _unheard(record, orders))
    yield from _finished(record)
    yield from _saved_in_time(record)
    yield from _one_group_a_node(record)
    yield from _own_group(record)
    yield from _one_content(record, may_lack)


def _withheld_live(record: Record, orders: Orders) -> set[str]:
    """Returns the frames which, or whose `saved`, a doubt may have kept from the client that was always there."""
    got = set(map(str, record.live[0].frames))
    due_within_s = ((frame, SAVED_DUE_S if str(frame) in got else FRAME_DUE_S) for frame in record.archive.frames)
    return {str(frame) for frame, within_s in due_within_s if orders.may_withhold(frame, within_s)}


def _unheard(record: Record, orders: Orders) -> set[str]:
    """Frames that died with their gateway or were erased before any client had them. The archive has later ones."""
    heard = {str(frame) for reading in (*record.live, record.archive) for frame in reading.frames}
    lasts, orphans = [frames[-1] for frames in record.archive.streams().values()], {*record.takeovers.values()}
    unheard = (
        replace(last, seq=seq, captured_at=last.born_at + seq * last.samples / RATE_HZ)
        for last in lasts
        for seq in range(last.seq)
        if f"{last.stream}:{seq}" not in heard
    )
    return {str(frame) for frame in unheard if frame.stream in orphans or orders.may_erase(frame)}


def _finished(record: Record) -> Iterator[Breach]:
    steady = record.live[0]
    over = {end["stream"] for end in steady.of("end")} | {*record.takeovers.values()}
    for stream in steady.streams().keys() - over:
        yield Breach("order_unfinished", f"{stream} has no end, and was not taken over")


def _saved_in_time(record: Record) -> Iterator[Breach]:
    """A run goes on while anything comes, so a room that is behind would otherwise pass by ending later."""
    steady, ended_at = record.live[0], record.started_at + (record.duration_s or math.inf)
    told_at = {(it["stream"], it["seq"]): it["received_at"] for it in reversed(steady.of("saved"))}
    for frame in (it for it in steady.frames if it.emitted_at < ended_at + _LAST_EMITTED_S):
        if (after_s := told_at.get((frame.stream, frame.seq), -math.inf) - ended_at) > _LAST_SAVED_S:
            yield Breach("saved_late", f"{frame} had no `saved` until {after_s:.1f} s after the sound had ended")


def _labels(frame: Frame) -> Iterator[Breach]:
    named = f"{frame}: nodes {frame.nodes} + {frame.borrowed}, reference {frame.reference}"
    if frame.lost and (not frame.degraded or frame.contributors or any(frame.pcm)):
        yield Breach("order_lost", named)
    if not frame.lost and frame.reference not in frame.nodes:
        yield Breach("labels_reference", named)
    if not frame.lost and frame.degraded and len(frame.contributors) != 1:
        yield Breach("order_degraded", named)
    right = bool(_STREAM_ID.fullmatch(frame.stream)) and 0 <= frame.epoch < 2**53 and 0 <= frame.active <= 1
    right &= len(frame.contributors) == len(frame.nodes) + len(frame.borrowed)
    if not right or not 0 < frame.samples <= _LONGEST_FRAME or len(frame.pcm) != 2 * frame.samples:
        yield Breach("labels_missing", named)


def _order(reading: Reading, may_lack: set[str]) -> Iterator[Breach]:
    for stream, frames in reading.streams().items():
        skipped = reading.skipped(stream)
        skipped |= {seq for seq in range(frames[-1].seq) if f"{stream}:{seq}" in may_lack}
        if reading.from_start and not skipped.issuperset(range(frames[0].seq)):
            yield Breach("order_gap", f"{reading.name} began with {frames[0]}")
        for before, frame in pairwise(frames):
            if frame.seq <= before.seq or not skipped.issuperset(range(before.seq + 1, frame.seq)):
                name = "order_gap" if frame.seq > before.seq else "order_repeat"
                yield Breach(name, f"{reading.name} got {frame} after {before}")
            elif frame.epoch < before.epoch:
                yield Breach("labels_epoch_down", f"{reading.name}: the epoch fell at {frame}")
            elif frame.lost and frame.seq == before.seq + 1 and frame.reference != before.reference:
                yield Breach("order_lost", f"{reading.name}: {frame} is lost, and has not the last reference")
    for earlier, later in pairwise(reading.of("groups")):
        if later["epoch"] < earlier["epoch"]:
            yield Breach("labels_epoch_down", f"{reading.name} got groups {later['epoch']} after {earlier['epoch']}")


def _notices_in_order(
    reading: Reading, may_lack: set[str], withheld: set[str], doubted_from: float
) -> Iterator[Breach]:
    """A `saved` may be repeated, but none may be passed over, unless its frame was erased, destroyed or in doubt."""
    next_seq: dict[str, int] = {}
    joined = {stream: frames[0].seq for stream, frames in reading.streams().items() if not reading.from_start}
    for saved in reading.of("saved"):
        stream, seq = saved["stream"], int(saved["seq"])
        due = next_seq.get(stream, seq)
        if seq < due and reading.exact:
            yield Breach(
                "resume_repeat", f"{reading.name} said that it had `saved` of {stream}:{seq}, and got it again"
            )
        passed_over = {it for it in range(max(due, joined.get(stream, 0)), seq) if f"{stream}:{it}" not in may_lack}
        if passed_over and saved["received_at"] > doubted_from:
            passed_over = {skipped for skipped in passed_over if f"{stream}:{skipped}" not in withheld}
        if passed_over and not reading.skipped(stream) >= passed_over:
            yield Breach("saved_out_of_order", f"{reading.name} was told of {stream}:{seq} before {due}")
        next_seq[stream] = max(due, seq + 1)
    got_at = {(frame.stream, frame.seq): frame.received_at for frame in reading.frames}
    for end in reading.of("end"):
        if (last_at := got_at.get((end["stream"], end["seq"]))) and last_at > end["received_at"]:
            yield Breach("order_repeat", f"{reading.name} got the end of {end['stream']} before its last frame")
        if (end["stream"], end["seq"] + 1) in got_at:
            yield Breach("order_repeat", f"{reading.name}: {end['stream']} went on after its end, {end['seq']}")


def _gaps(reading: Reading, record: Record, orders: Orders, excused: Set[str]) -> Iterator[Breach]:
    """Nothing expires or rots in a run, so a `gap` may stand only for what is erased or in doubt, or faults took."""
    for gap in reading.of("gap"):
        known = (frame for other in (*record.live, record.archive) for frame in other.frames)
        inside = [f for f in known if f.stream == gap["stream"] and gap["first"] <= f.seq <= gap["last"]]
        deleted = gap["why"] == "deleted" and orders.any_erasure and all(map(orders.may_withhold, inside))
        is_orphan = bool(inside) or gap["stream"] in record.takeovers.values()
        if not (deleted or (gap["why"] == "damaged" and is_orphan and excused >= {*map(str, inside)})):
            yield Breach("order_gap", f"{reading.name} got {gap}, though nothing erased or destroyed that")


def _links(reading: Reading, record: Record) -> Iterator[Breach]:
    """A stream takes over at most one. Each link is to a stream that exists, in no loop, and every reader gets it."""
    links = {link for other in record.live for link in other.links}
    known = {frame.stream for other in (*record.live, record.archive) for frame in other.frames}
    known |= {*record.takeovers.values()}  # a gateway may die between opening a stream and its first frame
    known |= {gap["stream"] for other in record.live for gap in other.of("gap")}
    known |= {end["stream"] for other in record.live for end in other.of("end")}  # it may have no frame
    for stream, earlier, is_takeover in reading.links:
        ancestors = {earlier}
        for _ in links:
            ancestors |= {name for later, name, _ in links if later in ancestors}
        if (is_takeover and record.takeovers[stream] != earlier) or earlier not in known or stream in ancestors:
            yield Breach("labels_same_talker", f"{reading.name} got {stream} as {earlier}")
    if missed := links - reading.links:
        yield Breach("resume_incomplete", f"{reading.name} lacks the `same_talker` of {sorted(missed)}")


def _own_group(record: Record) -> Iterator[Breach]:
    """Clients are not told every epoch's groups. A frame of such an epoch is held against the plans then in force."""
    groups = {plan["epoch"]: plan["groups"] for plan in (*record.plans, *record.live[0].of("groups"))}
    in_force, replaced_at = defaultdict[str, list[tuple[float, float, set[int]]]](list), dict[int, float]()
    for plan in reversed([plan for plan in record.plans if "node" in plan]):
        for stream, nodes in plan["groups"].items():
            in_force[stream].append((plan["at"], replaced_at.get(plan["node"], math.inf) + _NOTICE_S, {*nodes}))
        replaced_at[plan["node"]] = plan["at"]
    for frame in (frame for frame in record.live[0].frames if not frame.degraded):
        if frame.epoch in groups:
            allowed = iter([{*groups[frame.epoch].get(frame.stream, ())}])
        else:
            plans = in_force[frame.stream.partition("-")[0]]
            allowed = (nodes for start, stop, nodes in plans if start <= frame.emitted_at and frame.captured_at < stop)
        if not any(nodes.issuperset(frame.nodes) for nodes in allowed):
            yield Breach("labels_other_group", f"{frame}: no plan of epoch {frame.epoch} gives it nodes {frame.nodes}")


def _one_group_a_node(record: Record) -> Iterator[Breach]:
    streams_of: dict[tuple[int, int], set[str]] = defaultdict(set)
    for plan in (*record.plans, *(event for reading in record.live for event in reading.of("groups"))):
        for stream, nodes in plan["groups"].items():
            for node in nodes:
                streams_of[plan["epoch"], node].add(stream)
    for frame in record.live[0].frames:
        for node in frame.nodes:
            streams_of[frame.epoch, node].add(frame.stream)
    for (epoch, node), streams in streams_of.items():
        if len(streams) > 1:
            yield Breach("labels_two_groups", f"node {node} is in {sorted(streams)} in epoch {epoch}")


def _one_content(record: Record, may_lack: set[str]) -> Iterator[Breach]:
    archived = {str(frame): frame for frame in record.archive.frames}
    for reading in (*record.live, record.archive):
        for frame in reading.frames:
            # A frame that the archive may lack is held against its first reading instead.
            kept = archived.setdefault(str(frame), frame) if str(frame) in may_lack else archived.get(str(frame))
            if frame.digest != frame.true_digest():
                yield Breach("saved_content", f"{reading.name}: {frame} is not what its digest says")
            if kept is None:
                yield Breach("saved_live_not_archived", f"{reading.name} got {frame}, which the archive lacks")
            elif (frame.true_digest(), frame.borrowed, frame.lost) != (kept.true_digest(), kept.borrowed, kept.lost):
                yield Breach("saved_changed", f"{reading.name}: {frame} differs from the archive's")


def _saved(reading: Reading, record: Record, erasable: set[str]) -> Iterator[Breach]:
    """A `saved` may come twice and name other nodes, but each must be true when it comes."""
    synced_at: dict[tuple[int, str, int, str], float] = {}
    for sync in record.syncs:
        synced_at.setdefault((sync["node"], sync["stream"], sync["seq"], sync["digest"]), sync["at"])
    archived = {str(frame): frame.digest for other in record.live for frame in other.frames if str(frame) in erasable}
    archived |= {str(frame): frame.digest for frame in record.archive.frames}
    for saved in reading.of("saved"):
        name, now = f"{saved['stream']}:{saved['seq']}", saved["received_at"]
        times = [synced_at.get((node, saved["stream"], saved["seq"], saved["digest"])) for node in set(saved["on"])]
        if sum(at is not None and at <= now for at in times) < 2:
            yield Breach("saved_not_synced", f"{reading.name} at {now}: {name} is on {saved['on']}, synced at {times}")
        if archived.get(name) != saved["digest"]:
            yield Breach(
                "saved_not_archived", f"{reading.name} was told that {name} is saved, but the archive disagrees"
            )


def _nothing_missed(reading: Reading, record: Record, may_lack: set[str]) -> Iterator[Breach]:
    """A reader is owed all that the steady client got and that still exists, from the point at which it joined."""
    if not reading.finished:
        yield Breach("resume_incomplete", f"{reading.name} was never told that the room had closed")
    streams, steady = reading.streams(), record.live[0].streams()
    saved = {(event["stream"], event["seq"]) for event in reading.of("saved")}
    ends = {(event["stream"], event["seq"]) for event in reading.of("end")}
    takeovers = (link for link in record.live[0].of("same_talker") if link.get("takeover"))
    repeated_from = {link["as"]: link.get("from_seq", math.inf) for link in takeovers}
    connected_at = max((it["received_at"] for it in reading.of("connected")), default=0)
    joined_at = min((frame.received_at for frame in reading.frames), default=connected_at)
    for stream, archived in record.archive.streams().items():
        frames, skipped = streams.get(stream, []), reading.skipped(stream)
        whole = archived + [f for f in steady.get(stream, []) if f.seq > archived[-1].seq and str(f) in may_lack]
        if not frames and not reading.from_start and whole[-1].emitted_at < joined_at:
            continue
        last = max([whole[-1].seq, *record.live[0].skipped(stream)])
        had = skipped | {frame.seq for frame in frames}
        if stream in repeated_from:  # its successor has the sound of the rest
            owed = (f.seq for f in steady.get(stream, []) if str(f) not in may_lack and f.seq < repeated_from[stream])
            if lacks := {seq for seq in owed if seq > max(had, default=-1)}:
                yield Breach("resume_incomplete", f"{reading.name} lacks {stream} from {min(lacks)} to its takeover")
        elif max(had, default=None) != last or {seq for ended, seq in ends if ended == stream} != {last}:
            yield Breach("resume_incomplete", f"{reading.name} lacks the end of {stream}, which is {last}")
        if frames and 0 not in had and whole[0].born_at > joined_at - _SURELY_YOUNG_S:
            yield Breach("resume_incomplete", f"{reading.name} joined a young stream at {frames[0]}")
        if unsaved := [
            frame.seq for frame in frames if (stream, frame.seq) not in saved and str(frame) not in may_lack
        ]:
            yield Breach(
                "resume_incomplete", f"{reading.name} lacks {len(unsaved)} `saved` of {stream}, from {unsaved[0]}"
            )
    fresh_at = max((it["received_at"] for it in reading.of("asked") if "from=" not in it["url"]), default=-math.inf)
    epochs = {event["epoch"] for event in reading.of("groups") if event.get("received_at", 0) >= fresh_at}
    owed_epochs = {event["epoch"] for event in record.live[0].of("groups") if event["epoch"] > min(epochs, default=0)}
    if missed := owed_epochs - epochs:
        yield Breach("resume_incomplete", f"{reading.name} lacks the groups of epochs {sorted(missed)}")
