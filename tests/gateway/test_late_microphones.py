"""Speech that a bridge brings late, or that the tracker is slow to detect, reaches the export (HS5, GP1, UC7)."""

import math
from collections import deque
from contextlib import contextmanager, nullcontext
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.common import RATE_HZ
from micmesh.dsp.tracking import places
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.node.coordinator.hearing_log import HearingLog
from micmesh.node.coordinator.undetected import Undetected
from micmesh.node.node import Node
from micmesh.orders.spans import Moments
from micmesh.protocol.messages import Hearing
from micmesh.protocol.station import Capture
from tests.gateway import spoken_meeting
from tests.gateway.spoken_meeting import Script, fates, pages_of, perform, play, shares_in_the_room_file
from tests.gateway.tracked_room import spans_of

ROOM = {"nodes": 4, "talkers": 2, "size_m": [6, 5, 3], "rt60_s": 0.3, "layout": "boardroom"}
_IN_NO_STREAM = pytest.mark.xfail(strict=True, raises=AssertionError, reason="HS5, SP5: no tracker has looked")


@contextmanager
def phones_out_of_reach(start_s: float, stop_s: float, with_a_backlog: range):
    """As a bridge does, it brings a backlog at four times real time, and tells each node what may still come."""

    class Bridged(SoundCard):
        def __init__(self, microphone) -> None:
            super().__init__(microphone)
            self.node, self.held, self.first_s = microphone._node, deque(), math.inf
            cards[self.node] = self

        def read(self, now_s: float):
            if capture := super().read(now_s):
                self.first_s = min(self.first_s, capture.first_sample / RATE_HZ)
                is_out = start_s < now_s - self.first_s < stop_s
                self.held += [capture] * (not is_out or self.node in with_a_backlog)
            until_s = self.first_s + start_s + 4 * max(now_s - self.first_s - stop_s, 0)
            first, due = self.held[0].first_sample if self.held else 0, np.zeros((1, 0), np.float32)
            while self.held and self.held[0].first_sample == first + due.size < until_s * RATE_HZ:
                due = np.append(due, self.held.popleft().samples, axis=1)
            return Capture(first, due) if due.size else None

    def follow(node: Node, now_s: float, inputs):
        held = cards[node.link.me].held
        node.follow_the_bridge(min([now_s - 5, *(it.first_sample / RATE_HZ for it in [*held][:1])]), now_s)
        return step(node, now_s, inputs)

    cards, step = dict[int, Bridged](), Node.step
    with patch.object(spoken_meeting, "SoundCard", Bridged), patch.object(Node, "step", follow):
        yield


@pytest.mark.slow
@pytest.mark.parametrize(
    ("is_starved", "needs_streams"), [(False, True), (True, False), pytest.param(True, True, marks=_IN_NO_STREAM)]
)
def test_a_meeting_that_follows_a_close_within_one_outage_lacks_nothing(tmp_path, is_starved, needs_streams) -> None:
    """A starved coordinator takes no second look, so only the room track has the outage's speech."""
    script = Script(3)
    script.order("open", 1)
    script.say("turn", 0, 7, 1)
    script.order("close", 2)
    script.order("open", 1.5)
    script.say("turn", 1, 4)
    script.say("turn", 0, 8, 100 if is_starved else 25)
    with phones_out_of_reach(8, 21, range(4)), patch.object(HearingLog, "look_again") if is_starved else nullcontext():
        scene, rig = perform(script, tmp_path, **ROOM)
    pages = pages_of(rig)
    tracked = Moments(spans_of([frame for page in pages for frame in page.track]))
    assert not Moments((at_s, at_s + for_s) for *_, at_s, for_s in script.said) - tracked
    assert min(shares_in_the_room_file(scene, pages)) > 0.9  # the search misses pieces where the microphone changes
    if needs_streams:
        history = [event for page in pages for event in page.events]
        assert min(fate.in_export for fate in fates(script, scene, history)) > 0.95


@pytest.mark.slow
def test_speech_of_which_only_one_microphone_has_a_backlog_is_in_the_export(tmp_path) -> None:
    script = Script(3)
    script.order("open", 4)
    script.say("turn", 0, 4, 22)
    with phones_out_of_reach(6, 13, range(1)):
        played = play(script, tmp_path, **ROOM)
    assert fates(script, *played)[0].in_export > 0.95


@pytest.mark.slow
def test_first_words_that_the_tracker_does_not_detect_are_in_the_export(tmp_path) -> None:
    def deaf_at_first(window, hints):
        found = detect(window, hints)
        missed.extend(found[:1] if found and found[0].certainty > 8 else ())
        return found if len(missed) > 10 else []

    script, detect, missed = Script(3), places.detect, []
    script.order("open", 4)
    script.say("turn", 0, 7, 6)
    with patch.object(places, "detect", deaf_at_first):
        played = play(script, tmp_path, **ROOM)
    assert fates(script, *played)[0].in_export > 0.95


@pytest.mark.slow
def test_so_are_words_that_go_on_after_an_outage_though_only_a_second_look_detects_them(tmp_path) -> None:
    def deaf_if_live(finder: places.PlaceFinder, slot: int, *from_identity):
        with patch.object(places, "detect", lambda *_: []) if from_identity else nullcontext():
            refresh(finder, slot, *from_identity)

    script, refresh = Script(3), places.PlaceFinder.refresh
    script.order("open", 4)
    script.say("turn", 0, 9, 16)
    with phones_out_of_reach(6, 11, range(4)), patch.object(places.PlaceFinder, "refresh", deaf_if_live):
        played = play(script, tmp_path, **ROOM)
    assert fates(script, *played)[0].in_export > 0.95


@pytest.mark.parametrize(
    ("pause_slots", "node", "stream", "is_theirs"),
    [(0, 1, 0, True), (16, 1, 0, False), (0, 2, 0, False), (0, 1, 7, False)],
)
def test_a_noise_is_speech_only_if_it_runs_into_a_newcomers_at_its_node(pause_slots, node, stream, is_theirs) -> None:
    undetected, found = Undetected(), []
    for slot in range(100, 120 + pause_slots, 4):
        found += undetected.follow(slot, [], places.Loud(0xF0, 1, False) if slot < 120 else None)
    found += undetected.follow(slot + 4, [Hearing(slot + 4, 0xF0, 99, (node,), stream)], None)
    assert [it.slot for it in found] == [*range(100, 120, 4)] * is_theirs
    assert undetected.undecided_from(slot + 4) == math.inf
