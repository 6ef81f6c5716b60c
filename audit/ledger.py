"""The promises that can be held against the record alone: labels, epochs, order, saving and resuming."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.record import Breach, Frame, Reading, Record

_LONGEST_FRAME = 2048
_SURELY_YOUNG_S = 9  # a fresh client is owed all of a stream that is under 10 s old


def check_ledger(record: Record) -> Iterator[Breach]:
    for frame in record.live[0].frames:
        yield from _labels(frame)
    for reading in (*record.live, record.archive):
        yield from _order(reading)
    for reading in record.live:
        yield from _saved(reading, record)
        yield from _notices_in_order(reading)
        yield from _nothing_missed(reading, record)
    yield from _one_group_a_node(record)
    yield from _own_group(record)
    yield from _one_content(record)


def _labels(frame: Frame) -> Iterator[Breach]:
    named = f"{frame}: nodes {frame.nodes} + {frame.borrowed}, reference {frame.reference}"
    if frame.lost and (not frame.degraded or frame.contributors or any(frame.pcm)):
        yield Breach("order_lost", named)
    if not frame.lost and frame.reference not in frame.nodes:
        yield Breach("labels_reference", named)
    if not frame.lost and frame.degraded and len(frame.contributors) != 1:
        yield Breach("order_degraded", named)
    right = frame.stream.isdigit() and 0 <= frame.epoch < 2**53
    right &= len(frame.contributors) == len(frame.nodes) + len(frame.borrowed)
    if not right or not 0 < frame.samples <= _LONGEST_FRAME or len(frame.pcm) != 2 * frame.samples:
        yield Breach("labels_missing", named)


def _order(reading: Reading) -> Iterator[Breach]:
    for frames in reading.streams().values():
        if reading.from_start and frames[0].seq != 0:
            yield Breach("order_gap", f"{reading.name} began with {frames[0]}")
        for before, frame in pairwise(frames):
            if frame.seq != before.seq + 1:
                name = "order_gap" if frame.seq > before.seq else "order_repeat"
                yield Breach(name, f"{reading.name} got {frame} after {before}")
            elif frame.epoch < before.epoch:
                yield Breach("labels_epoch_down", f"{reading.name}: the epoch fell at {frame}")
            elif frame.lost and frame.reference != before.reference:
                yield Breach("order_lost", f"{reading.name}: {frame} is lost, and has not the last reference")
    for earlier, later in pairwise(reading.of("groups")):
        if later["epoch"] < earlier["epoch"]:
            yield Breach("labels_epoch_down", f"{reading.name} got groups {later['epoch']} after {earlier['epoch']}")


def _notices_in_order(reading: Reading) -> Iterator[Breach]:
    """A `saved` may be repeated, but none may be passed over."""
    next_seq: dict[str, int] = {}
    for saved in reading.of("saved"):
        stream, seq = saved["stream"], int(saved["seq"])
        if seq > (due := next_seq.get(stream, seq)):
            yield Breach("saved_out_of_order", f"{reading.name} was told of {stream}:{seq} before {due}")
        next_seq[stream] = max(due, seq + 1)
    got_at = {(frame.stream, frame.seq): frame.received_at for frame in reading.frames}
    for end in reading.of("end"):
        if (last_at := got_at.get((end["stream"], end["seq"]))) and last_at > end["received_at"]:
            yield Breach("order_repeat", f"{reading.name} got the end of {end['stream']} before its last frame")


def _own_group(record: Record) -> Iterator[Breach]:
    groups = {plan["epoch"]: plan["groups"] for plan in (*record.plans, *record.live[0].of("groups"))}
    for frame in record.live[0].frames:
        if not frame.degraded and not {*frame.nodes} <= {*groups.get(frame.epoch, {}).get(frame.stream, ())}:
            yield Breach("labels_other_group", f"{frame}: no plan of epoch {frame.epoch} gives it nodes {frame.nodes}")


def _one_group_a_node(record: Record) -> Iterator[Breach]:
    streams_of: dict[tuple[int, int], set[str]] = defaultdict(set)
    for plan in (*record.plans, *(event for reading in record.live for event in reading.of("groups"))):
        for stream, nodes in plan["groups"].items():
            for node in nodes:
                streams_of[plan["epoch"], node].add(stream)
    for frame in record.live[0].frames:
        for node in () if frame.degraded else frame.nodes:
            streams_of[frame.epoch, node].add(frame.stream)
    for (epoch, node), streams in streams_of.items():
        if len(streams) > 1:
            yield Breach("labels_two_groups", f"node {node} is in {sorted(streams)} in epoch {epoch}")


def _one_content(record: Record) -> Iterator[Breach]:
    archived = {str(frame): frame for frame in record.archive.frames}
    for reading in (*record.live, record.archive):
        for frame in reading.frames:
            kept = archived.get(str(frame))
            if frame.digest != frame.true_digest():
                yield Breach("saved_content", f"{reading.name}: {frame} is not what its digest says")
            if kept is None:
                yield Breach("saved_live_not_archived", f"{reading.name} got {frame}, which the archive lacks")
            elif (frame.true_digest(), frame.borrowed, frame.lost) != (kept.true_digest(), kept.borrowed, kept.lost):
                yield Breach("saved_changed", f"{reading.name}: {frame} differs from the archive's")


def _saved(reading: Reading, record: Record) -> Iterator[Breach]:
    synced_at: dict[tuple[int, str, int, str], float] = {}
    for sync in record.syncs:
        synced_at.setdefault((sync["node"], sync["stream"], sync["seq"], sync["digest"]), sync["at"])
    archived = {str(frame): frame.digest for frame in record.archive.frames}
    first_said: dict[str, list[int]] = {}
    for saved in reading.of("saved"):
        name, now = f"{saved['stream']}:{saved['seq']}", saved["received_at"]
        times = [synced_at.get((node, saved["stream"], saved["seq"], saved["digest"])) for node in set(saved["on"])]
        if sum(at is not None and at <= now for at in times) < 2:
            yield Breach("saved_not_synced", f"{reading.name} at {now}: {name} is on {saved['on']}, synced at {times}")
        if archived.get(name) != saved["digest"]:
            yield Breach(
                "saved_not_archived", f"{reading.name} was told that {name} is saved, but the archive disagrees"
            )
        if first_said.setdefault(name, saved["on"]) != saved["on"]:
            yield Breach("saved_repeat_differs", f"{reading.name} got two different `saved` for {name}")


def _nothing_missed(reading: Reading, record: Record) -> Iterator[Breach]:
    """A reader is owed all that anyone got, from the point at which it joined."""
    if not reading.finished:
        yield Breach("resume_incomplete", f"{reading.name} was never told that the room had closed")
    streams = reading.streams()
    saved = {(event["stream"], event["seq"]) for event in reading.of("saved")}
    ends = {(event["stream"], event["seq"]) for event in reading.of("end")}
    joined_at = min((frame.received_at for frame in reading.frames), default=0)
    for stream, whole in record.archive.streams().items():
        frames = streams.get(stream, [])
        if not frames and not reading.from_start and whole[-1].emitted_at < joined_at:
            continue
        if not frames or frames[-1].seq != whole[-1].seq or {s for t, s in ends if t == stream} != {whole[-1].seq}:
            yield Breach("resume_incomplete", f"{reading.name} lacks the end of {stream}, which is {whole[-1].seq}")
        if frames and frames[0].seq and whole[0].captured_at > joined_at - _SURELY_YOUNG_S:
            yield Breach("resume_incomplete", f"{reading.name} joined a young stream at {frames[0]}")
        if unsaved := [frame.seq for frame in frames if (stream, frame.seq) not in saved]:
            yield Breach(
                "resume_incomplete", f"{reading.name} lacks {len(unsaved)} `saved` of {stream}, from {unsaved[0]}"
            )
    epochs = {event["epoch"] for event in reading.of("groups")}
    owed = {event["epoch"] for event in record.live[0].of("groups") if event["epoch"] > min(epochs, default=0)}
    if missed := owed - epochs:
        yield Breach("resume_incomplete", f"{reading.name} lacks the groups of epochs {sorted(missed)}")
