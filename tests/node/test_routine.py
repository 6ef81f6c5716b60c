"""A room does the same to the byte, whether its calm nodes step in Python or leave that to their native routines."""

from collections import Counter
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp.codec.filtered import BANDS, is_filtered
from micmesh.dsp.tracking.sketch import SKETCH_BYTES
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.coordinator.load_shedding import LoadShedder
from micmesh.node.node import Node
from micmesh.node.sender import sketcher
from micmesh.protocol.grouping import Limits
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import DetailRequest, Topic, WienerWeights
from micmesh.protocol.station import Capture, Overslept, Send

pytestmark = pytest.mark.virtual

STEP, LEND = Node.step, Node.lend_routine


def roughened(inputs, random):
    """Oversleeps, overruns of the card, bangs, and a hum in one second of three."""
    for happened in inputs:
        if isinstance(happened, Capture) and (count := happened.samples.shape[1]) > 1:
            lost, bang = random.random() < 0.005, np.float32(0.3 * (random.random() < 0.1))
            hiss = np.random.default_rng(random.getrandbits(32)).standard_normal(count, np.float32)
            at = happened.first_sample + np.arange(count)
            hum = (0.2 * np.sin(0.2 * at) * (at // 16000 % 3 == 0)).astype(np.float32)
            happened = Capture(happened.first_sample + lost, (happened.samples + bang * hiss + hum)[:, lost:])
        yield happened
    if random.random() < 0.1:
        yield Overslept(random.expovariate(250))


def played(lends, card_delay_ms):
    """Every effect, and a count of what routines sent. As in a real driver, each stays open until it declines."""
    effects, counts, routines, random, take_back = [], Counter(), {}, Random(0), Node._take_back

    def count_signals(node, uncut, cuts, sent):
        counts.update(flag for it, _ in sent for flag in ("coded", "fine", "smeared", "held_ms") if getattr(it, flag))
        counts.update(("filtered", it.smeared) for it, _ in sent if is_filtered(it.coded))
        take_back(node, uncut, cuts, sent)

    def step(node, now_s, inputs):
        inputs = [it for it in roughened(inputs, random) if not (node._head and type(it) is Overslept)]
        is_asked, is_told = random.random() < 0.02, random.random() < 0.03 and len(effects) > 5000
        if routine := routines.pop(node, None) or (lends and LEND(node, now_s)):
            if not (is_asked or is_told) and (sends := routine.step(now_s, inputs)) is not None:
                routines[node] = routine
                counts.update(it.topic for it in sends)
                node.wake_at_s = routine.wake_at_s + 0.15 * random.random() ** 40
                return sends
            routine.close()
        if node._capture.delay_ms is None:
            node._capture.allow_for(card_delay_ms)
        if is_asked:
            node._member.receive(Heard(0, DetailRequest(), now_s))
        if node.plan and is_told:
            report = WienerWeights(1, {node.link.me: bytes(random.choices(range(80, 115), k=BANDS))})
            for head in node.plan.filterers:
                node._member.receive(Heard(head, report, now_s))
        done = STEP(node, now_s, inputs)
        node.wake_at_s += 0.15 * random.random() ** 40
        return done

    def note(station, effect):
        effects.append((station, room.world.now_s, (effect.topic, effect.datagram) if type(effect) is Send else effect))
        if type(effect) is Send and effect.restamp:
            effects.append(effect.restamp(room.world.processes[station].clock.local_s(room.world.now_s + 1e-4)))

    with (
        patch.multiple(Node, step=step, lend_routine=lambda *_: None, _take_back=count_signals),
        patch.object(LoadShedder, "limits", Limits(1, 9)),
        StubbedRoom(nodes=16, talkers=2) as room,
        patch.object(sketcher, "sketch", lambda blocks: [bytes(it)[: SKETCH_BYTES - 1] for it in blocks]),
    ):
        room.world.before_effect.append(note)
        room.run(16)
        for node in range(0, 16, 4):  # whatever their offices
            room.strike(do="pause", target=node, for_s=0.3 + node / 8)
        room.run(6)
    return effects, counts


@pytest.mark.slow
@pytest.mark.parametrize("card_delay_ms", [0, 30])
def test_a_routine_sends_what_its_node_would(card_delay_ms):
    (native, counts), (twin, _) = played(True, card_delay_ms), played(False, card_delay_ms)
    assert next((pair for pair in zip(native, twin, strict=True) if pair[0] != pair[1]), None) is None
    assert all(counts[it] for it in ("coded", "fine", "smeared", "held_ms", Topic.SKETCHES, Topic.TIME))
    assert counts["filtered", False] > 20 and counts["filtered", True] > 20
