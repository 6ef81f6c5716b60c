"""Judges each detection once it is known what has been published there, and opens a stream for each remark."""

import math

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.events import is_nameless
from micmesh.gateway.carried import Carried, Carrier
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.record.attribution import Attribution
from micmesh.gateway.record.detections import DetectionReader
from micmesh.gateway.record.reckoning import Reckoning, widened
from micmesh.gateway.record.remarks import Remark, add_the_uncarried, span_of
from micmesh.orders.spans import Moment, Moments
from micmesh.protocol.messages import Hearing
from micmesh.protocol.plan import Plan

FIRST_WORDS_SLOTS = round(2.5 / SLOT_S)  # a talker who is yet to get a stream may have spoken for so long


def unpublished(playout: StreamPlayout) -> Moment:
    """Returns the slots that an open stream has yet to publish."""
    return playout.published.slot, math.inf if playout.stop_slot is None else playout.stop_slot


class Judge:
    """Serves one time base."""

    def __init__(self, streams: Streams, reader: DetectionReader, carried: Carried, attribution: Attribution) -> None:
        self.to_recall = Moments()  # the slots of which it must first learn from the archive what was published
        self._streams, self._playouts = streams, streams.playouts
        self._reader = reader
        self._carried = carried
        self._attribution = attribution
        self._remarks: list[Remark] = []  # that may yet grow, or wait for a place among the streams

    @property
    def detected(self) -> Moments:
        """See `Books`."""
        return Moments([*map(span_of, self._reader.waiting), *(remark.span for remark in self._remarks)])

    def judge(self, work: Reckoning, plan: Plan, is_stopped: bool) -> None:
        """Takes the detections that no stream is about to publish, and of whose slots it knows every frame."""
        opens_from = self._streams.may_open_from(is_stopped)
        if not is_stopped:
            opens_from = min(opens_from, self._playouts.now_slot - FIRST_WORDS_SLOTS)
        publishing = (playout for playout in self._playouts if not (playout.hole or playout.is_undated))
        coming = Moments([*map(unpublished, publishing), (opens_from, math.inf)])
        unrecalled = work.unjudged - self._carried.known
        due, waiting, to_recall = list[Hearing](), list[Hearing](), list[Moment]()
        for detection in self._reader.waiting:
            span = span_of(detection)
            if coming.overlap(*span):
                waiting.append(detection)
            elif unrecalled.overlap(*span):
                waiting.append(detection)
                to_recall.append(span)
            else:
                due.append(detection)
        self._reader.waiting = waiting
        self.to_recall = widened(Moments(to_recall), WINDOW_SLOTS, WINDOW_SLOTS) - self._carried.known
        self._attribution.hear(due)
        add_the_uncarried(self._remarks, due, work.unjudged, self._carriers_at, plan)

    def fetch_the_remarks(self, work: Reckoning, stop_slot: float, is_leaving: bool, now_s: float) -> None:
        """The sound ends at `stop_slot`. A gateway that `is_leaving` does not wait for a remark to go on."""
        unjudged = Moments([(detection.slot - WINDOW_SLOTS, detection.slot) for detection in self._reader.waiting])
        unjudged |= work.to_look_at | widened(work.to_read, before=WINDOW_SLOTS)
        for remark in list(self._remarks):
            if remark.may_go_on(unjudged) and not is_leaving:
                continue
            if remark.is_worth_a_stream(stop_slot):
                if not self._streams.owed.free_places():
                    continue
                plan_id = self._streams.owed.fetch_a_remark(remark.node, *remark.span, now_s)
                self._attribution.add(plan_id, remark, self._carried.left_out_in(remark.slots))
            self._remarks.remove(remark)

    def _carriers_at(self, slot: int, track: int) -> list[Carrier]:
        """Returns the streams that may stand for speech at that track. A slot's sound is in two frames.

        A stream that waits for a silent node will have it too. But a talker who was left out needs their own.
        """
        carriers = self._carried.at(slot - 1) + self._carried.at(slot)
        for playout in self._playouts:
            first, stop = unpublished(playout)
            if first <= slot < stop:
                carriers.append(Carrier(playout.plan_id, playout.published.reference, True))
        if own := self._carried.left_out_in([slot]).get(track):
            return [carrier for carrier in carriers if carrier.plan_id == own or is_nameless(str(carrier.plan_id))]
        return carriers
