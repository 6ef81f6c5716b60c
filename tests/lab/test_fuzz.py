"""Random schedules of faults break no promise; and with any one safeguard taken out, the explorer says so."""

import dataclasses
import math
from collections.abc import Callable
from typing import Any, NamedTuple
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from micmesh.archive.segment import Segment
from micmesh.archive.union import Union
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Event, Frame, SameTalker, Saved
from micmesh.gateway import terms
from micmesh.gateway.election import Election
from micmesh.gateway.failover import standby
from micmesh.gateway.failover.closed_streams import ClosedStreams
from micmesh.gateway.failover.lease import Lease
from micmesh.gateway.frame_epochs import FrameEpochs
from micmesh.gateway.playout.owed import OwedSound
from micmesh.gateway.playout.playouts import Playouts
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.publisher import Publisher
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.terms import Names
from micmesh.gateway.versions import Unsaved
from micmesh.lab.fuzz import boards, lasting, settling, splits
from micmesh.lab.fuzz.promises import Promises
from micmesh.lab.fuzz.schedule import Schedule, ScheduledFault, draw
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.lab.fuzz.trial import Trial, play
from micmesh.lab.scenario import Fault
from micmesh.lab.simulator.client import VirtualClient
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.coordinator import coordinator
from micmesh.protocol import messages
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Frontier
from micmesh.protocol.offers import Offers
from tests.gateway.stories import fault_at, trial

pytestmark = pytest.mark.virtual

SCHEDULES = 24


class Sabotage(NamedTuple):
    """One attribute, what takes its place, and what the explorer then says."""

    owner: object
    name: str
    stand_in: object
    symptom: str
    draw: Callable[[int], Schedule] = draw
    likely_seed: int = 0  # is played first, which only saves time


def _nothing(*_: object) -> None:
    pass


async def _store_on_one_server(union: Union, segment: Segment) -> None:
    await union.replicas[0].put(segment)


def _frontier_out_by(slots: int) -> Callable[..., Frontier]:
    def frontier(*arguments: Any, honest: Callable[..., Frontier] = Publisher.frontier) -> Frontier:
        true = honest(*arguments)
        return replace(true, slot=true.slot + slots, captured_at=true.captured_at + slots * SLOT_S)

    return frontier


def _with_a_standby(seed: int) -> Schedule:
    return dataclasses.replace(draw(seed), standby_gateway=True)


def _hearing_all_but(kind: type) -> Callable[[VirtualClient, Event], None]:
    def deliver(client: VirtualClient, event: Event, honest: Any = VirtualClient._deliver) -> None:
        if not (isinstance(event, kind) and getattr(event, "seq", 0) % 50 == 20):
            honest(client, event)

    return deliver


def _epoch_from_one(names: Names) -> int:
    names.last_epoch = names.last_epoch % names.term + 1
    return names.last_epoch


def _ending_what_it_takes_over(*arguments: Any, honest: Callable[..., list[Event]] = ClosedStreams.publish) -> object:
    notices = honest(*arguments)
    links = [it for it in notices if isinstance(it, SameTalker) and it.from_seq]
    return notices + [End(it.room, it.earlier, (it.from_seq or 0) - 1) for it in links]


SABOTAGE = {
    "silence about a stream that is taken over": Sabotage(
        ClosedStreams, "publish", _ending_what_it_takes_over, "gets an end"
    ),
    "stream ids from the term": Sabotage(terms, "take_for", lambda _, label: f"same-{label}", "two contents"),
    "the author in a plan's epoch": Sabotage(
        coordinator, "next_serial", lambda old, *_: old + 1, "two groups", likely_seed=11
    ),
    "the second keeper": Sabotage(Unsaved, "needs_copies", property(lambda it: not it.synced_by), "saved_not_synced"),
    "the second server": Sabotage(Union, "store", _store_on_one_server, "before two servers have it"),
    "the deadline": Sabotage(StreamPlayout, "_is_overdue", lambda *_: False, "order_late"),
    "the lease": Sabotage(Lease, "permits", lambda *_: True, "share over 1 s", likely_seed=6),
    "a frontier that is not ahead": Sabotage(Publisher, "frontier", _frontier_out_by(16), "order_gap: live"),
    "a frontier that is not behind": Sabotage(Publisher, "frontier", _frontier_out_by(-16), "share over 1 s"),
    "successors": Sabotage(Playouts, "take_over", _nothing, "no catching up"),
    "offers": Sabotage(Offers, "_offer", _nothing, "no catching up"),
    "a standby's patience": Sabotage(standby, "_SILENCE_S", 0.0, "no fault is left", _with_a_standby),
    "a frame on its way to the client": Sabotage(VirtualClient, "_deliver", _hearing_all_but(Frame), "order_gap"),
    "a saved on its way to the client": Sabotage(VirtualClient, "_deliver", _hearing_all_but(Saved), "no catching up"),
}


@pytest.mark.parametrize("seed", [*range(4), *(pytest.param(it, marks=pytest.mark.slow) for it in range(4, SCHEDULES))])
def test_a_random_schedule_of_brief_faults_breaks_no_promise(seed: int) -> None:
    verdict = play(draw(seed))
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)
    assert verdict.counts["frames"] > 30


@pytest.mark.slow
def test_a_schedule_on_slow_boards_breaks_no_promise_and_plays_the_same_way_twice() -> None:
    seed = next(it for it in range(99) if boards.draw(it).slow_nodes)
    verdict = play(boards.draw(seed))
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)
    assert play(boards.draw(seed)) == verdict


@pytest.mark.slow
@pytest.mark.parametrize("seed", [2, 3, 2172, 2225, 2266, 2014, 312454, 220, 330907, 610136])
def test_a_random_schedule_of_lasting_faults_breaks_no_promise(seed: int) -> None:
    """The later ones once found needless or stale takeovers, a `saved` left out, and a wait for a dead node."""
    verdict = play(lasting.draw(seed))
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)


ONCE_FAILED = {
    "room time began anew and came back": 301387,
    "no node remembered the frontier": 322012,
    "a stream's plan id was drawn again in another time base": 322391,
    "a gateway died before the stream that followed a takeover had a frame": 401076,
    "a restarted gateway outbid three rivals last": 404110,
    "a stream lost its link with its first frame": 404154,
    "a journal had holes before its last frame": 404202,
    "no frame of a saved stream was left": 403419,
    "a gateway woke and saved its last frames after its successor had read history": 742048,
}


@pytest.mark.slow
@pytest.mark.parametrize("story", ONCE_FAILED)
def test_no_promise_is_broken_when(story: str) -> None:
    verdict = play(draw(ONCE_FAILED[story]))
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)


@pytest.mark.slow
@pytest.mark.timeout(1200)
def test_sound_from_long_before_the_first_gateway_of_a_time_base_is_dated_truly() -> None:
    assert not [line for line in play(lasting.draw(744043)).broken if line.startswith("order_degraded")]


@pytest.mark.slow
def test_a_node_that_is_cut_off_for_a_minute_is_waited_for_if_it_alone_recorded_a_moment() -> None:
    """A shorter wait would get the schedules in which that node never returns past the limit on catching up."""
    drawn = lasting.draw(312263)
    reboots = (fault_at(5, "kill", node, 3) for node in range(drawn.nodes) if node != 4)
    verdict = play(
        dataclasses.replace(drawn, standby_gateway=False, faults=(fault_at(3, "partition", 4, 60), *reboots))
    )
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)


@pytest.mark.slow
@pytest.mark.parametrize("safeguard", SABOTAGE)
def test_the_explorer_catches_the_lack_of(safeguard: str) -> None:
    """Only drawn schedules count: one that was aimed by hand says nothing of what `micmesh explore` would find."""
    sabotage = SABOTAGE[safeguard]
    seeds = sorted(range(100), key=lambda seed: seed != sabotage.likely_seed)
    with patch.object(sabotage.owner, sabotage.name, sabotage.stand_in):
        assert any(sabotage.symptom in line for seed in seeds for line in play(sabotage.draw(seed)).broken)


@pytest.mark.slow
def test_the_explorer_catches_the_lack_of_epochs_from_the_term() -> None:
    """It also gives two groupings one epoch. That would end nearly every run before a takeover, so it is overlooked."""
    seeds = sorted(range(100), key=lambda seed: seed != 6)  # 15 of them show it
    with patch.object(Names, "next_epoch", _epoch_from_one), patch.object(Promises, "see_groups", _nothing):
        assert any("labels_epoch_down" in line for seed in seeds for line in play(draw(seed)).broken)


@pytest.mark.slow
def test_the_explorer_catches_the_lack_of_the_epoch_rule() -> None:
    """Playout refuses a frame of an earlier plan, and the publisher never lowers a stream's epoch.

    The publisher's part also lends nodes. Without that most runs would end early, or fail at a takeover, so only a
    fall within a stream counts.
    """
    seeds = sorted(range(100), key=lambda seed: seed != 62)
    with (
        patch.object(StreamPlayout, "_takes_it_back", lambda *_: False),
        patch.object(FrameEpochs, "of", lambda it, _, version, __: it._names.epoch(version.epoch)),
        patch.object(Promises, "see_groups", _nothing),
    ):
        assert any(line.endswith("goes back in epoch") for seed in seeds for line in play(draw(seed)).broken)


@pytest.mark.slow
def test_the_epoch_rule_holds_against_a_head_that_keeps_sending_stale_frames() -> None:
    def send_some_stale(link, topic, message, *more, **options):
        """As a head does that has missed a plan. Random faults bring that about in one schedule of a hundred."""
        if isinstance(message, messages.Frame):
            first = first_epochs.setdefault(message.stream, message.epoch)
            message = msgspec.structs.replace(message, epoch=first) if message.slot % 8 == 0 else message
        return send(link, topic, message, *more, **options)

    send, first_epochs = Link.send, {}
    schedule = Schedule(1, (fault_at(1, "kill", "coordinator", 4),))
    with patch.object(Link, "send", send_some_stale):
        assert not any("goes back in epoch" in line for line in play(schedule).broken)
    with (
        patch.object(Link, "send", send_some_stale),
        patch.object(StreamPlayout, "_takes_it_back", lambda *_: False),
        patch.object(FrameEpochs, "of", lambda it, _, version, __: it._names.epoch(version.epoch)),
    ):
        assert any("goes back in epoch" in line for line in play(schedule).broken)


@pytest.mark.slow
@pytest.mark.parametrize("is_usurped", [False, True])
def test_a_freeze_that_no_standby_answered_explains_no_second_takeover(is_usurped: bool) -> None:
    faults = ScheduledFault(2, "rival while frozen", for_s=0.1), fault_at(6, "pause", 0, 0.1)
    played = Trial(Schedule(1, faults, standby_gateway=True))
    if is_usurped:
        played.world.at(4, lambda: played._leader.start_another())
    assert {line.partition(":")[0] for line in played.run().broken} == ({"order_takeover"} if is_usurped else set())


@pytest.mark.slow
def test_the_explorer_asks_for_saved_frames_that_only_keepers_still_have() -> None:
    wiped = (fault_at(2, "kill", "archive", 1, count=3, disk="empty"), fault_at(2, "kill", "gateway", 1, disk="empty"))
    with patch.object(Offers, "_offer", _nothing), patch.object(Promises, "is_behind", lambda *_: False):
        assert any(line.startswith("saved_not_archived") for line in trial(*wiped).run().broken)


@pytest.mark.slow
@pytest.mark.parametrize("at_s", [2.0, 2.1, 2.2])
def test_history_has_a_gap_for_each_destroyed_saved_frame_if_one_node_outlives_them_all(at_s: float) -> None:
    wiped = [fault_at(at_s, "kill", target, 0.3, disk="empty") for target in ("gateway", 1, 2, 3, 4, 5)]
    verdict = trial(fault_at(at_s, "kill", "archive", 0.3, count=3, disk="empty"), *wiped).run()
    assert not verdict.broken and verdict.counts["saved_destroyed"] > 50
    assert not verdict.counts["saved_destroyed_without_trace"]


@pytest.mark.slow
@pytest.mark.parametrize("is_fetched_again", [True, False])
def test_the_explorer_asks_for_the_sound_of_frames_that_faults_destroyed(is_fetched_again: bool) -> None:
    played = trial(
        fault_at(1, "pause", "archive", 3, count=3), fault_at(3, "kill", "gateway", 1, disk="empty"), nodes=12
    )

    def wipe_the_keepers() -> None:
        for node in [node for node in range(12) if played.world.disks[node].files]:
            played.strike(Fault(do="kill", target=node, for_s=1, disk="empty"))

    played.world.at(3, wipe_the_keepers)
    with (
        patch.object(OwedSound, "refetch", OwedSound.refetch if is_fetched_again else _nothing),
        patch.object(settling, "_LEAST_SPEECH_S", 1.0),  # the hole is about as long as the least that it reports
    ):
        verdict = played.run()
    assert verdict.counts["unsaved_live_frames"] > 20
    breaches = {line.partition(":")[0] for line in verdict.broken}
    assert breaches == (set() if is_fetched_again else {"saved_moment_missing", "order_gap", "speech_missing"})


@pytest.mark.slow
@pytest.mark.parametrize("seed", [731004, 731015, 731022, 731041, 731047, 731091, 741048])
def test_a_random_split_breaks_no_promise(seed: int) -> None:
    verdict = play(splits.draw(seed))
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)


@pytest.mark.slow
def test_the_explorer_also_plays_a_standby_that_no_proxy_tells_of_its_leader() -> None:
    """The second takeover is Y12, which comes back if a standby in a minority needs no witness."""
    faults = (
        Fault(4, "partition", "any", count=2, for_s=20, with_gateway=True),
        Fault(8, "partition", "archive", count=3, for_s=18),
    )
    split = Schedule(1, tuple(ScheduledFault(it.at_s, it) for it in faults), nodes=8, standby_gateway=True)
    with patch.object(Election, "_has_a_witness", lambda *_: True):
        verdict = play(split)
    assert verdict.trace[0].startswith("no proxy") and verdict.broken[0].startswith("order_takeover")


@pytest.mark.parametrize("is_fetched", [True, False])
def test_the_explorer_asks_for_speech_that_no_stream_leads_to(is_fetched: bool) -> None:
    def at_the_present(streams: Streams, _: object) -> int:
        return streams.now_slot

    schedule = Schedule(1, (fault_at(1, "kill", "gateway", 8),), 4, cast=(ScriptedTalker(2, math.inf, math.inf),))
    with patch.object(Streams, "_first_owed_slot", Streams._first_owed_slot if is_fetched else at_the_present):
        breaches = {line.partition(":")[0] for line in play(schedule).broken}
    assert breaches == (set() if is_fetched else {"speech_missing"})


@pytest.mark.slow
def test_the_explorer_is_not_content_with_another_talkers_stream() -> None:
    cast = ScriptedTalker(-math.inf, math.inf, math.inf), ScriptedTalker(2, math.inf, math.inf)
    with patch.object(Streams, "_first_owed_slot", lambda streams, _: streams.now_slot):
        faults = fault_at(1, "kill", "gateway", 8), fault_at(13, "pause", "archive", 0.1)
        verdict = play(Schedule(1, faults, 4, cast=cast))
    assert {line.partition(":")[0] for line in verdict.broken} == {"speech_missing"}


@pytest.mark.slow
@pytest.mark.parametrize("has_an_archive", [True, False])
def test_the_explorer_excuses_no_frame_from_after_a_gateway_was_cut_off(has_an_archive: bool) -> None:
    away = [] if has_an_archive else [fault_at(1, "pause", "archive", 3, count=3)]
    cut_off = fault_at(1, "partition", "gateway", 3, one_way=True)
    played = trial(cut_off, *away, fault_at(3.5, "kill", "gateway", 1, disk="empty"))
    with patch.object(ArchiveWriter, "_exposed", return_value=[]):  # it stores nothing early
        played.run()
    late = [it for it in played.promises.unsaved.values() if 1.01 < it.emitted_at - STARTED_AT < 2.5]
    assert late and not any(map(played.promises.is_excused, late))
