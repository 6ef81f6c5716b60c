"""A head makes the clear signal only while it is wanted, its talker speaks and there is time, and after all else."""

from random import Random

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import ClearFrame, ClearWanted, Frame, GuessReport, Message, Signal
from micmesh.protocol.messages.groups import Shortage
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from tests.dsp.toy_room import room
from tests.node.test_guessing_head import three_people
from tests.node.test_head import TrueTime
from tests.protocol.bare_link import BareLink

NODES, TALKERS, SLOTS = 6, 3, 80
RESTING = range(65, SLOTS)


@pytest.fixture(autouse=True)
def true_paths(monkeypatch: pytest.MonkeyPatch) -> None:
    """A stream's snapshot is its id."""
    monkeypatch.setattr("micmesh.node.head.head.paths_in", lambda snapshot: room(TALKERS, NODES).paths[snapshot[0]])


def guesses() -> GuessReport:
    """The coordinator's, that each of three people sits at a track of their own."""
    people = three_people()
    streams, tracks, table = people.talkers.guesses
    seats = {stream: track - 1 for track, stream in people.streams.items()}
    return GuessReport(tuple(100 + seats[stream] for stream in streams), tuple(199 + track for track in tracks), table)


def said(wanted_until: int, filtering_s: float = 0.01, congestion_level: int = 0, is_starved=False) -> list[Message]:
    """By the head of talker 0, who speaks first and then rests."""
    link, mics = BareLink(0), room(TALKERS, NODES).mics
    plans = PlanFollower(link)
    plans.adopt(
        Plan(1, 0, 1, tuple(Group(100 + at, 0, (at, at + TALKERS), at, track=200 + at) for at in range(TALKERS)))
    )
    plans.congestion_level = congestion_level
    plans.starvation.hear(Shortage(is_starved), 0, 0)
    snapshots = {200 + at: bytes([100 + at]) for at in range(TALKERS)}
    head = Head(link, plans, TrueTime(link, Random(0)), snapshots, NodeSettings(), codec.NoiseFloor())
    head.receive(Heard(1, guesses(), 0))
    for slot in range(SLOTS):
        now_s = (slot + 1) * SLOT_S + 0.01
        if slot < wanted_until:
            head.receive(Heard(GATEWAY_ID, ClearWanted(300, dereverberate=True), now_s))
        head.step(now_s)
        for node in range(1, NODES):
            head.receive(Heard(node, Signal(slot, codec.encode(mics[node, slot], 2e-4)), now_s))
        head.hear(slot, mics[:1, slot])
        for at_s in (now_s, now_s + filtering_s, now_s + filtering_s):
            head.step(at_s)
    return [message for _, message in link.said()]


def clear_slots(messages: list[Message]) -> set[int]:
    return {message.slot for message in messages if isinstance(message, ClearFrame)}


def test_clear_frames_follow_the_promised_ones_while_the_talker_speaks_and_change_none_of_them() -> None:
    messages = said(wanted_until=SLOTS)
    assert [message for message in messages if not isinstance(message, ClearFrame)] == said(wanted_until=0)
    assert len(clear_slots(messages)) > 15 and not clear_slots(messages) & {*RESTING}
    frames = [message for message in messages if isinstance(message, ClearFrame)]
    promised = {it.slot: at for at, it in enumerate(messages) if isinstance(it, Frame)}
    assert all(promised.get(clear.slot, -1) < messages.index(clear) for clear in frames)
    heard = np.array([codec.decode(clear.coded) for clear in frames if clear.coded])
    truth = room(TALKERS, NODES).voice[[clear.slot for clear in frames if clear.coded]]
    assert np.square(heard - truth).sum() < 0.2 * np.square(truth).sum()


@pytest.mark.parametrize(
    ("wanted_until", "filtering_s", "congestion_level"), [(1, 0.01, 0), (SLOTS, 0.05, 0), (SLOTS, 0.01, 1)]
)
def test_the_clear_signal_stops_when_nobody_asks_or_time_or_air_is_short(
    wanted_until: int, filtering_s: float, congestion_level: int
) -> None:
    assert max(clear_slots(said(wanted_until, filtering_s, congestion_level)), default=0) < 32


def test_a_starved_room_makes_no_clear_signal_however_quick_its_head_is() -> None:
    assert not clear_slots(said(SLOTS, is_starved=True))
