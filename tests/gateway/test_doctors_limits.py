"""`doctor` keeps to the limits of docs/reference/limits.md, to its role, and to its small load on a meeting."""

import asyncio
import math

import pytest

from micmesh.gateway.api.doctor.diagnosis import diagnose
from micmesh.gateway.api.doctor.measurements import Figures, NodeFigures
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.node.node import Node
from tests.gateway.staff import SimulatedStaff
from tests.gateway.test_doctor import NODES, Ward, faults_in
from tests.proxy.test_access import SECRET, ScriptedRoom, status, token, venue

SENT = 10**6


def room(count=0, wired=3, multicast_mbps=24, **figure):
    """The last `count` of its twelve nodes have that figure."""
    good = {"is_heard": True, "answers": True, "can_filter": True, "sent_up": SENT, "sent_down": SENT}
    nodes = [
        NodeFigures(it, str(it), on_wifi=it >= wired, **good, **(figure if it >= 12 - count else {}))
        for it in range(12)
    ]
    return Figures(nodes, multicast_mbps, 0, False, 300, False, False)


@pytest.mark.parametrize(
    ("kind", "figure", "limit", "wired"),
    [
        ("loss", "lost_up", 0.04 * SENT, 3),
        ("loss", "lost_down", 0.15 * SENT, 3),
        ("loss", "lost_down", 0.06 * SENT, 1),
        ("delay", "delay_up_p99_ms", 35, 3),
        ("delay", "delay_down_p99_ms", 60, 3),
        ("driver", "driver_p99_ms", 8, 3),
        ("clock_wander", "wander_us", 35, 3),
        ("card_rate", "drift_ppm", 250, 3),
        ("link_rate", "link_mbps", 10, 3),
    ],
)
@pytest.mark.parametrize(("count", "times"), [(8, 1), (2, 2)], ids=["most nodes", "a few"])
def test_a_fault_is_named_from_its_limit_on(kind, figure, limit, wired, count, times):
    for share, kinds in (0.97, []), (1.03, [kind]):
        figures = room(count, wired, **{figure: limit * (share * times) ** (-1 if kind == "link_rate" else 1)})
        for it in figures.nodes[:-count]:
            setattr(it, figure, 50 if kind == "link_rate" else 0)
        assert [*faults_in(figures)] == kinds


def test_so_are_a_low_multicast_rate_and_a_late_card():
    assert [[*faults_in(room(multicast_mbps=it))] for it in (15.5, 14.5)] == [[], ["multicast_rate"]]
    assert [[*faults_in(room(1, card_delay_ms=it))] for it in (39, 41)] == [[], ["card_delay"]]


@pytest.mark.slow
def test_only_an_operator_may_check_a_room():
    async def story():
        async with venue(ScriptedRoom(), SECRET) as access:
            for role in "captions", "audio", "archive", "operate":
                answer = await status(access.url, "POST rooms/aspen/checkup", token(role))
                assert (answer not in (401, 403)) == (role == "operate")

    asyncio.run(story())


@pytest.mark.slow
def test_it_adds_about_150_kbps_to_a_meeting_of_sixty_nodes():
    def kbps(examines):
        ward = Ward(room={"nodes": 60})
        staff = SimulatedStaff(ward.world)
        staff.at(9, staff.open)
        ward.world.run_until(12)
        if examines:
            ward.examine(8)
        ward.world.run_until(20)
        offered = [it[1] for it in ward.world.channel.read_meter(20) if 14 < it[0] < 20]
        return sum(offered) * 0.08 / len(offered)

    assert 50 < kbps(True) - kbps(False) < 200


@pytest.mark.slow
@pytest.mark.parametrize("orders", [[], ["open", "mute"], ["open"]])
def test_phones_that_send_nothing_are_at_fault_only_while_the_room_listens(orders, monkeypatch):
    ward, step = Ward(), Node.step
    monkeypatch.setattr(SoundCard, "read", lambda *_: None)
    monkeypatch.setattr(
        Node, "step", lambda it, at_s, got: (it.follow_the_bridge(math.inf, at_s), step(it, at_s, got))[1]
    )
    staff = SimulatedStaff(ward.world)
    for at_s, order in enumerate(orders, 9):
        staff.at(at_s, getattr(staff, order))
    ward.world.run_until(13)
    figures = ward.examine(15)
    assert faults_in(figures) == ({"card_slips": [*range(NODES)]} if orders == ["open"] else {})
    assert ("phones" in [it.kind for it in diagnose(figures)]) == (orders != ["open"])
