"""Every microphone hears everyone. So while a stream may be an erased talker's, its speech is withheld in all."""

from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.events import plan_id_of
from micmesh.orders.erasing import Sought, sought_by
from micmesh.orders.facts import Forget, Withhold
from micmesh.orders.spans import Moments
from micmesh.orders.takes import beside, take_of
from micmesh.orders.verdict import FRAME_S, TOUCH_S, frames_touching, touched_by
from micmesh.proxy.meetings.archive_reader import ArchiveReader
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.search import unsearched


async def withhold(room: Room, forget: Forget, reader: ArchiveReader, archive: Servers) -> None:
    """Call it before the search, which releases the meeting's past. Raises InputError."""
    meeting, family = room.ledger.meeting(forget.meeting), room.ledger.family
    streams = sought_by(meeting, forget).doubted if forget.within is None else ()
    for take, piece, places in unsearched(room, meeting, forget):
        if doubted := [it for it in streams if take_of(it) == take.id]:
            span = Span(places.spans[0][0], places.spans[-1][1] + FRAME_S)
            heard = await archive.heard(room.name, span.start, span.stop)
            speech = await reader.speech(room.name, meeting.id, span, Sought(doubted), family(piece.term))
            spoken = Moments(map(frames_touching, speech.spoken)) & places
            for stream, (first, last) in ((it, heard[it]) for it in doubted if it in heard):
                if its := spoken & [(first - TOUCH_S / 2, last - FRAME_S + TOUCH_S / 2)]:  # within its doubt
                    spans = tuple(map(touched_by, its))
                    room.ledger.add(Withhold(meeting.id, take.id, spans, "voice", beside(plan_id_of(stream))))
