"""What a gateway owes its predecessors' streams: a successor for each open one, and saving for each closed one.

It learns of them from the last leader's announcement, and from the archive and its own journal where they are newer.
News may come late, as when the nodes that knew best were cut off during the takeover, or frames have yet to be rescued.
"""

from msgspec.structs import replace

from micmesh.archive.summary import Extent, Summary
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import plan_id_of
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.closed_streams import ClosedStreams
from micmesh.gateway.failover.lease import WINDOW
from micmesh.gateway.playout.absence import Absence
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.terms import Names, term_of
from micmesh.gateway.versions import events_of
from micmesh.protocol.messages import Frontier, Progress, ReplicaSet
from micmesh.protocol.wal import WriteAheadLog

_SETTLED_S = 1.0  # after a rescue, in which an unannounced stream's end or successor would have turned up
_WHOLE_WITHIN_S = 25.0  # a silent server may have a stream's end, or later frames
_STREAMS_CONSIDERED = 64  # of the summary's, which may have forgotten the links of older ones


class Inheritance:
    def __init__(
        self,
        context: GatewayContext,
        names: Names,
        streams: Streams,
        closed: ClosedStreams,
        writer: ArchiveWriter,
        journal: WriteAheadLog,
    ) -> None:
        self.rank = 0, 0  # of the newest announcement that it has gone on from
        self._context = context
        self._names = names
        self._streams = streams
        self._closed = closed
        self._writer = writer
        self._journalled = _summary_of(journal)
        self._progress = Progress()
        self._taken: set[str] = set()
        self._unannounced: dict[str, float] = {}  # open in the archive, with since when nothing more has turned up
        self._is_first_look = True

    @property
    def idle(self) -> bool:
        return not self._unannounced

    def learn(self, predecessor: ReplicaSet | None, is_rescuing: bool, now_s: float) -> None:
        """Call it while the gateway has room time."""
        known = self._writer.known
        summary, is_whole = (known.summary.merged(self._journalled), known.is_whole) if known else (Summary(), False)
        closed = {link.earlier for link in summary.links if link.takeover}
        closed |= {stream for stream, extent in summary.streams.items() if extent.ended}
        if predecessor and predecessor.rank > self.rank:
            self.rank, self._progress = predecessor.rank, predecessor.progress
            self._take_announced(summary, closed, now_s)
        self._streams.move_takeovers_on(lambda it: _brought_up_to_date(it, summary.streams.get(it.stream)), now_s)
        newest = sorted(summary.streams, key=lambda it: summary.streams[it].reached_at)[-_STREAMS_CONSIDERED:]
        others = [stream for stream in (*newest, *self._taken) if not self._names.is_own(stream)]
        last_terms = {plan_id_of(stream): term_of(stream) for stream in sorted(others, key=term_of)}
        closed |= {it for it in others if term_of(it) < last_terms[plan_id_of(it)]}  # their links may be on their way
        self._unannounced = {
            stream: now_s if is_rescuing else self._unannounced.get(stream, now_s)
            for stream in others
            if stream not in closed and stream not in self._taken
        }
        for stream, since_s in self._unannounced.items():
            extent, time = summary.streams[stream], self._context.time
            is_fetchable = is_whole and time.reaches_back_to(extent.reached_at)
            may_be_live = self._is_first_look and is_fetchable and extent.reached_at > self._progress.at
            if may_be_live or now_s - since_s > (_SETTLED_S if is_whole else _WHOLE_WITHIN_S):
                slot, last = (
                    max(round((time.room_s(extent.reached_at) - frame_start_s(0)) / SLOT_S), 0),
                    extent.frames - 1,
                )
                self._take(Frontier(stream, last, slot, extent.reached_at, 0, archived=last), is_fetchable, now_s)
        self._is_first_look = False

    def _take_announced(self, summary: Summary, closed: set[str], now_s: float) -> None:
        progress = self._progress
        is_fetchable = progress.time_base == self._context.time.time_base  # other slots mean nothing to the nodes
        self._context.link.epochs.vouch(progress.plan_epoch)
        self._taken -= self._streams.withdraw_takeovers()
        if is_fetchable and not self._taken:
            self._streams.absence = Absence(progress.needed_from_slot)
        for frontier in progress.frontiers:
            if frontier.stream not in self._taken and not (frontier.is_open and frontier.stream in closed):
                self._take(_brought_up_to_date(frontier, summary.streams.get(frontier.stream)), is_fetchable, now_s)

    def _take(self, frontier: Frontier, is_fetchable: bool, now_s: float) -> None:
        self._taken.add(frontier.stream)
        self._writer.save_again(frontier.stream, frontier.archived)
        is_fetchable &= frontier.stop_slot is None or frontier.stop_slot > frontier.slot
        if not is_fetchable:
            frontier = replace(frontier, archived=frontier.seq)
        if frontier.is_open:
            self._streams.take_over(frontier, is_fetchable, now_s)
        else:
            self._closed.add(frontier)
            if frontier.has_ended:
                self._streams.note_end(frontier.stream)


def _summary_of(journal: WriteAheadLog) -> Summary:
    """The archive may have missed whole terms. A stream's first and last records say all that matters of it."""
    held = {stream: sorted(seqs) for stream, seqs in journal.held().items()}
    records = (journal.get(stream, seq) for stream, seqs in held.items() for seq in (*seqs[:1], *seqs[-2:]))
    return Summary().after(event for record in records if record for event in events_of("", record))


def _brought_up_to_date(frontier: Frontier, archived: Extent | None) -> Frontier:
    """If the archive has more of an open stream than its window allowed, a later announcement has been missed."""
    if not (frontier.is_open and archived and archived.frames > frontier.seq + WINDOW):
        return frontier
    last = archived.frames - 1
    return replace(frontier, seq=last, slot=frontier.slot + last - frontier.seq, captured_at=archived.reached_at)
