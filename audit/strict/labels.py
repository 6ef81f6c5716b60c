"""Frames are labelled, epochs only rise, and a frame has one content."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.record import Breach, Json
from audit.strict.events import by_stream, key, name, of
from audit.strict.evidence import Evidence


def check_labels(room: Evidence) -> Iterator[Breach]:
    for frame in room.frames:
        named = [*frame["nodes"], *frame["borrowed"]]
        if frame.get("lost"):
            is_right = frame["degraded"] and not named
        else:
            is_right = frame["reference"] in frame["nodes"] and len(named) == len({*named} & room.nodes)
            is_right &= len(named) == 1 or not frame["degraded"]
        if not is_right or not 0 < frame["samples"] <= 2048:
            yield Breach("labels", f"{name(frame)} names {frame['nodes']} and {frame['borrowed']}")


def check_epochs(room: Evidence) -> Iterator[Breach]:
    for reader, events in room.readings.items():
        streams = by_stream(of(events, "frame"))
        joins = [[streams[old][-1], streams[new][0]] for new, old in room.takeovers if {new, old} <= streams.keys()]
        for series in (*streams.values(), *joins, of(events, "groups")):
            for one, other in pairwise(series):
                if other["epoch"] < one["epoch"]:
                    where = other.get("stream", "groups")
                    yield Breach("epoch_down", f"{reader}: {where} has {other['epoch']} after {one['epoch']}")


def check_groups(room: Evidence) -> Iterator[Breach]:
    streams_of, groups_of = defaultdict(set), {}
    for plan in (*room.plans, *room.told("groups")):
        groups_of[plan["epoch"]] = plan["groups"]
        for stream, nodes in plan["groups"].items():
            for node in nodes:
                streams_of[plan["epoch"], node].add(stream)
    for frame in room.frames:
        for node in frame["nodes"]:
            streams_of[frame["epoch"], node].add(frame["stream"])
        if own := {*frame["borrowed"]} & {*groups_of.get(frame["epoch"], {}).get(frame["stream"], ())}:
            yield Breach("borrowed_own", f"{name(frame)} borrows {sorted(own)} from its own group")
    for (epoch, node), streams in streams_of.items():
        if len(streams) > 1:
            yield Breach("two_groups", f"node {node} is in {sorted(streams)} in epoch {epoch}")


def check_booted_leaders(room: Evidence) -> Iterator[Breach]:
    """A node that has just booted must not lead with an older plan than a node within its reach has."""
    newest, faults = dict[int, Json](), room.faults
    for plan in sorted(room.plans, key=lambda it: it["at"]):
        at, node = plan["at"], plan["node"]
        has_booted = any(node in it["nodes"] and it["until"] < at for it in faults.during(at - 10, at, "kill"))
        can_hear = node in faults.spared(at - 3, at, "partition") and not faults.during(at - 3, at, "radio")
        if has_booted and can_hear and plan.get("coordinator") == node:
            others = (faults.spared(at - 3, at, "kill", "pause", "partition") - {node}) & newest.keys()
            if ahead := [it for it in others if newest[it]["epoch"] > plan["epoch"] and newest[it]["at"] < at - 1]:
                yield Breach("stale_node_leads", f"node {node} led at {room.when(at)}, behind nodes {ahead}")
        newest[node] = plan


def check_contents(room: Evidence) -> Iterator[Breach]:
    digests = defaultdict(set)
    for reader, events in room.readings.items():
        for event in of(events, "frame", "saved"):
            digests[key(event)].add(event["digest"])
            if not event.get("is_intact", True):
                yield Breach("digest_false", f"{reader}: {name(event)}")
    yield from (Breach("two_contents", f"{stream}:{seq}") for (stream, seq), its in digests.items() if len(its) > 1)
