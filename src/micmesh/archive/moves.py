"""Makes the talkers' files of an export agree with its transcript, in which a line may be given to another talker."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from micmesh.archive.deliverable.subtitles import Line
from micmesh.archive.tracks import Track
from micmesh.events import RATE_HZ, plan_id_of
from micmesh.orders.spans import Moments

LEAST_SPEECH = round(0.3 * RATE_HZ)  # samples. Less is only the edge of a line that has been given away.


class _Move(NamedTuple):
    stream: str
    to: str  # the first stream of a talker


class Moves:
    def __init__(self, lines: Iterable[Line], origin_at: float, people: Sequence[Sequence[str]]) -> None:
        """`people` are each talker's streams. A line names its streams by their ids from before any takeover."""
        firsts = {plan_id_of(stream): own[0] for own in people for stream in own}
        self.spans = defaultdict[_Move, list[range]](list)
        for line in lines:
            plan_id, to = plan_id_of(line.stream), firsts.get(plan_id_of(line.speaker))
            if line.sure and to and to != firsts.get(plan_id):
                span = range(*(round((at - origin_at) * RATE_HZ) for at in (line.start, line.end)))
                for stream in (it for own in people for it in own if plan_id_of(it) == plan_id):
                    self.spans[_Move(stream, to)].append(span)

    def leaves_speech(self, own: Sequence[str], tracks: Mapping[str, Track]) -> bool:
        """Returns whether the talker with those streams gets a line, or keeps speech that a head has judged theirs."""
        spoken = Moments((span.start, span.stop) for stream in own for span in tracks[stream].spoken)
        lost = ((span.start, span.stop) for move, spans in self.spans.items() if move.stream in own for span in spans)
        gets_a_line = any(move.to == own[0] for move in self.spans)
        return gets_a_line or sum(stop - start for start, stop in spoken - lost) >= LEAST_SPEECH

    def sound_of(self, own: Sequence[str], tracks: Mapping[str, Track]) -> list[Track]:
        """Of the talker with those streams. Sound that may be anybody's gives way to a line that they get."""
        gained = {move.stream: spans for move, spans in self.spans.items() if move.to == own[0]}
        sound = [tracks[stream].only(spans) for stream, spans in gained.items()]
        for stream in own:
            lost = [span for move, spans in self.spans.items() if move.stream == stream for span in spans]
            sound.append(rest := tracks[stream].without(lost))
            for span in (span for spans in gained.values() for span in spans):
                shared = (range(max(it.start, span.start), min(it.stop, span.stop)) for it in tracks[stream].unsure)
                rest.overheard = [*rest.overheard, *filter(None, shared)]  # which a mix keeps
        return sound
