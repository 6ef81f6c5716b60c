"""Orders about the scripted rooms' streams, whose ids have no label."""

from micmesh.archive import scrub
from micmesh.archive.summary import FRAME_S
from micmesh.orders.facts import ROOM, Erase, Retention
from micmesh.orders.takes import UNLABELLED


def erasure(start, stop, stream=""):
    return Erase(ROOM, UNLABELLED, ((start, stop),), stream)


def retention(version, seconds):
    return Retention(ROOM, version, seconds)


def covers(erase, frame):
    is_in = any(frame.captured_at < stop and frame.captured_at + FRAME_S > start for start, stop in erase.spans)
    return is_in and erase.only in ("", frame.stream)


async def publish(union, *facts):
    union.orders.ledger.add(*facts)
    await scrub.publish(union)


async def delete(union, *facts):
    await publish(union, *facts)
    await scrub.sweep(union)
