"""What an archivist orders, and what must be so afterwards."""

import time
from dataclasses import dataclass

from micmesh.events import Frame, Saved
from tests.stories.hall import LATEST, Hall

_ORDER_TAKES_S = 1  # with the half second around each moment of the talker's


@dataclass(frozen=True)
class Erasure:
    streams: list[str]
    asked_at: float

    async def check(self, hall: Hall) -> None:
        """Once the story has finished."""
        theirs = [it for it in hall.record.of("events", Frame) if self._is_theirs(it)]
        spoken = {round(it.captured_at, 1) for it in theirs if (it.active or 0) > 0.9}
        hall.expect(len(spoken) > 20, "the talker had spoken")
        for reader in ("archive", "history"):
            frames = hall.record.of(reader, Frame)
            left = [it for it in frames if self._is_theirs(it) or round(it.captured_at, 1) in spoken]
            hall.expect(not left, f"an erased talker is gone from the {reader}", len(left))
        kept = {(it.stream, it.seq) for it in hall.record.of("archive", Frame)}
        saved = {(it.stream, it.seq) for it in hall.record.of("events", Saved)}
        moments = (await hall.meeting()).get("erased", [])
        lost = [
            hall.record.when(it.captured_at)
            for it in hall.record.of("events", Frame)
            if (it.stream, it.seq) in saved - kept and self._is_spared(it, moments)
        ]
        hall.expect(not lost, "an erasure takes only the talker's streams and moments", len(lost), lost[:1], lost[-1:])

    def _is_theirs(self, frame: Frame) -> bool:
        return frame.stream in self.streams and frame.captured_at < self.asked_at - 0.2

    def _is_spared(self, frame: Frame, moments: list[list[float]]) -> bool:
        if frame.captured_at > self.asked_at + _ORDER_TAKES_S:
            return True
        return frame.stream not in self.streams and not any(a - 0.1 < frame.captured_at < b for a, b in moments)


async def erase_a_talker(hall: Hall) -> Erasure:
    number, talker = min((await hall.meeting())["talkers"].items())
    erasure = Erasure(talker["streams"], time.time())
    answer = await hall.call("DELETE", f"{LATEST}/talkers/{number}?streams={','.join(erasure.streams)}")
    hall.say("erase", *erasure.streams, answer.status, answer.body.get("error", ""))
    return erasure
