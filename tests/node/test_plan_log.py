"""A node logs the plans and its own verdicts beside its audio, and keeps them exactly as long."""

import math
import struct
from random import Random
from unittest.mock import Mock

import msgspec
import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.logged_plans import LoggedPlans
from micmesh.node.sender.plan_log import PlanLog
from micmesh.node.sender.spool import AudioSpool
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import LogRequest, Progress, ReplicaSet
from micmesh.protocol.plan import EARLIEST_SLOT, GATEWAY_ID, Group, Plan
from micmesh.protocol.station import Append, Remove

FIRST, DATE_S, STREAM, HEAD = 10_240, 1.7e9, 7, 3


class Spooler:
    """Its own clock is room time."""

    def __init__(self, files=(), time_base=1):
        self.files, self.slot, self._link = dict(files), FIRST, Mock()
        self._link.emit = self._carry_out
        self._time = Mock(time_base=time_base, first_slot=FIRST, locked=True, room_s=float)
        self.spool = AudioSpool(self._link, self._time, self.files)
        self.follow(None, 1)

    def _carry_out(self, effect):
        if isinstance(effect, Append):
            self.files[effect.file] = self.files.get(effect.file, b"") + effect.data
        elif isinstance(effect, Remove):
            del self.files[effect.file]

    def follow(self, plan, slots):
        for _ in range(slots):
            self.slot += 1
            self.spool.step(self.slot, self.slot, lambda slots: dict.fromkeys(slots, b"sound"), is_busy=True)
            if plan:
                self.spool.log.note_plan(plan, self.slot)
            if plan and plan.groups:
                self.spool.log.note_activity(STREAM, self.slot, self.slot % 100)

    def hear_a_leader(self, needed_from_slot=0):
        at_s = self.slot * SLOT_S
        progress = Progress(
            DATE_S + at_s, self._time.time_base, (), needed_from_slot, room_s=at_s, settled_before_slot=needed_from_slot
        )
        self.spool.receive(Heard(GATEWAY_ID, ReplicaSet(1, 1, (), progress=progress), at_s))

    def told(self, date_s=DATE_S):
        """As if a second node had the same."""
        logs, slot = LoggedPlans(), EARLIEST_SLOT
        while slot <= self.slot:
            self.spool.receive(Heard(GATEWAY_ID, LogRequest(slot, date_s), self.slot * SLOT_S))
            page = self._link.send.call_args.args[1]
            for node in (HEAD, 9):
                logs.add(node, page)
            slot = page.stop_slot
        return logs


def plan_of(epoch, from_slot, *nodes):
    groups = (Group(STREAM, FIRST + 100, nodes, HEAD, lead_slots=21),) if nodes else ()
    return Plan(epoch, from_slot, 0, groups, () if nodes else (STREAM,))


def a_talker_comes_moves_and_goes():
    """At 100, 700 and 1,500 slots from the first."""
    node = Spooler()
    node.hear_a_leader()
    node.follow(None, 98)
    for epoch, (slots, nodes) in enumerate([(600, (3, 4)), (800, (5, 3)), (100, ())], 1):
        node.follow(plan_of(epoch, node.slot + 1, *nodes), slots)
    return node


@pytest.mark.parametrize("reboots", [False, True])
def test_a_log_says_who_was_where_and_when_they_spoke(reboots):
    """After a reboot of every node, the gateway's dates put all that 5,000 slots earlier."""
    node, first = a_talker_comes_moves_and_goes(), FIRST - 5000 * reboots
    logs = Spooler(node.files, 2).told(DATE_S + 5000 * SLOT_S) if reboots else node.told()
    life = logs.lives[STREAM]
    assert (life.first_slot - first, life.stop_slot - first, life.has_ended) == (80, 1500, True)
    assert [logs.nodes_at(STREAM, first + it) for it in (100, 699, 700, 1499)] == [(3, 4), (3, 4), (5, 3), (5, 3)]
    assert all(logs.active_percent_at(STREAM, first + it) == (FIRST + it) % 100 for it in range(100, 1500))


def test_an_erasure_takes_its_slots_out_of_the_log_on_the_disk_too():
    node = a_talker_comes_moves_and_goes()
    node.spool.erase(FIRST + 400, FIRST + 599)
    rebooted = Spooler(node.files)
    rebooted.slot = node.slot
    for logs in (node.told(), rebooted.told()):
        assert not any(logs.nodes_at(STREAM, FIRST + it) for it in range(420, 600))
        judged = [it for it in range(100, 1500) if logs.active_percent_at(STREAM, FIRST + it) is not None]
        assert judged == [*range(100, 400), *range(600, 1500)]


def test_a_plan_that_goes_on_does_not_bring_back_what_was_erased():
    node = Spooler()
    node.follow(plan := plan_of(1, FIRST + 1, 3, 4), 300)
    node.spool.erase(-math.inf, node.slot)
    node.follow(plan, 100)
    logs = node.told()
    assert logs.lives[STREAM].first_slot > FIRST + 300 and logs.nodes_at(STREAM, FIRST + 350) == (3, 4)


def test_a_deletion_of_all_leaves_no_log():
    node = a_talker_comes_moves_and_goes()
    node.spool.erase(-math.inf, math.inf)
    assert not node.files and not node.told().lives


def test_the_log_is_released_with_the_audio():
    node = a_talker_comes_moves_and_goes()
    for _ in range(800):
        node.hear_a_leader(needed_from_slot=node.slot)
        node.follow(None, 1)
    assert not node.files and not node.told().lives


def test_nothing_is_written_while_a_gateway_keeps_up():
    node, plan = Spooler(), plan_of(1, FIRST + 1, 3, 4)
    for _ in range(100):
        node.hear_a_leader(needed_from_slot=node.slot)
        node.follow(plan, 20)
        assert not node.files


def test_a_spool_of_version_0_3_gives_its_sound_and_its_talkers():
    """One talker came and went with no gateway there, and moved. Another had a stream already."""
    streams = [[STREAM, FIRST + 100, FIRST + 300, [5, 3], 21, False]]
    stays = [[STREAM, FIRST + 100, FIRST + 200, [3, 4], 0, False], [8, FIRST, FIRST + 400, [1, 2], 0, False]]
    records = {FIRST + 150: b"sound", 2**64 - 1: struct.pack(">d", DATE_S)}
    records |= {2**64 - 2: msgspec.msgpack.encode(streams), 2**64 - 3: msgspec.msgpack.encode(stays)}
    data = b"".join(struct.pack(">QH", slot, len(it)) + it for slot, it in records.items())
    files = {f"audio-1-{FIRST // 512:08d}": data}
    assert Spooler(files).spool.get(FIRST + 150) == b"sound"
    logs = Spooler(files, 2).told(DATE_S + 1000 * SLOT_S)
    life, first = logs.lives[STREAM], FIRST - 1000
    assert (life.first_slot - first, life.stop_slot - first, life.is_begun) == (80, 300, False)
    assert logs.lives[8].is_begun and logs.nodes_at(STREAM, first + 150) == (3, 4)


@pytest.mark.parametrize("seed", range(3))
def test_the_short_cut_for_a_plan_that_stays_logs_the_same(seed):
    random, slot, plan = Random(seed), FIRST, None
    quick, full = PlanLog(quick_segments := {}), PlanLog(full_segments := {})
    full._prolong, quick._note_anew = lambda slot: False, Mock(wraps=quick._note_anew)
    for epoch in range(2000):
        slot += 60 if random.random() < 0.02 else random.choice([8, 16, 24])
        if not plan or random.random() < 0.05:
            groups = (Group(it, FIRST, tuple(random.sample(range(3), random.randrange(3))), HEAD) for it in (7, 8, 9))
            plan = Plan(
                epoch, slot + random.choice([-9, 3, 40]), 0, tuple(it for it in groups if random.random() < 0.8)
            )
        is_erased = random.random() < 0.01
        for log in (quick, full):
            log._unbegun_from_slot = slot - 50
            log.note_plan(plan, slot)
            if is_erased:
                log.erase(slot - 20, slot + 5)
        assert quick_segments == full_segments
    assert quick._note_anew.call_count < 1500
