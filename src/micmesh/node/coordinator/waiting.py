"""Groups for the streams that have no track. Two who take turns at one place take turns in one such group."""

from collections.abc import Callable, Collection, Iterator, Mapping

from msgspec.structs import replace

from micmesh.protocol.plan import Group


def waiting_groups(
    waiting: Mapping[int, int], fed: Collection[Group], before: Collection[Group], new_serial: Callable[[], int]
) -> Iterator[Group]:
    """`waiting` has each stream's place, `fed` are the groups of the tracks, and `before` those of the last plan."""
    known, tracks, streams = {it.stream: it for it in before}, {it.track for it in fed}, {it.stream for it in fed}
    spare = [it for it in before if it.is_waiting and waiting.get(it.stream) != it.waits_at]
    for stream, place in waiting.items():
        if (last := known.get(stream)) is None or place not in tracks or stream in streams:
            continue
        if last.waits_at == place:
            yield last
        elif group := next((it for it in spare if it.waits_at == place), None):
            spare.remove(group)
            yield replace(group, stream=stream, born_slot=last.born_slot, lead_slots=last.lead_slots)
        else:
            yield Group(stream, last.born_slot, (), None, None, 0, last.lead_slots, new_serial(), waits_at=place)
