"""Reads what the archive's frames of some seconds were made of, without their sound.

A gateway asks this of the time before it led, to tell whether a stream has already carried somebody's words.
"""

from micmesh.archive.exchange import Recalled
from micmesh.archive.history import chosen_segments
from micmesh.archive.segment import PAGE_S, Contents, page_of
from micmesh.archive.union import Union
from micmesh.events import Frame, Gap
from micmesh.orders.spans import Moment, Moments

_MOST_READ_S = 4.0  # of frames for one answer, since nothing is stored meanwhile


async def recall(union: Union, wanted: Moment) -> Recalled:
    """Returns the frames of a first part of that span. Raises ArchiveUnreachableError."""
    start, stop = wanted
    last_page = page_of(stop)
    first_page = await anext(union.pages(page_of(start), last_page), None)
    if first_page is None:
        return Recalled(wanted, (), (), ())
    stop = min(stop, max(start, first_page * PAGE_S) + _MOST_READ_S, (first_page + 1) * PAGE_S)
    segments, _ = await chosen_segments(
        union, first_page, lambda labels: [it for it in labels if it.earliest < stop and it.latest >= start]
    )
    return _recalled((start, stop), [segment.without_sound() for segment in segments])


def _recalled(span: Moment, stored: list[Contents]) -> Recalled:
    sounding, silent, erased = list[Frame](), list[Frame](), list[tuple[str, float]]()
    near = Moments([(span[0] - PAGE_S, span[1] + PAGE_S)])  # a stolen gateway may have stored any number
    for contents in stored:
        coded = {(part.stream, part.seq) for part in contents.coded if part.audio}
        for at, event in contents.records:
            if isinstance(event, Gap) and at in near:
                erased.append((event.stream, at))
            elif isinstance(event, Frame) and event.captured_at in near:
                has_audio = event.audio or (event.stream, event.seq) in coded
                (sounding if has_audio else silent).append(event)
    return Recalled(span, tuple(sounding), tuple(silent), tuple(erased))
