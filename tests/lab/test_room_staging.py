"""Layouts, routes, turns and responses are what the scenario asks for."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations, pairwise

import numpy as np
import pyroomacoustics
import pytest
from numpy.random import Generator, default_rng
from scipy import signal

from micmesh.common import RATE_HZ, InputError, Point
from micmesh.lab.rooms.acoustics import find_absorption, find_image_sources
from micmesh.lab.rooms.conversation import plan_turns
from micmesh.lab.rooms.layouts import lay_out
from micmesh.lab.rooms.routes import plan_route
from micmesh.lab.rooms.speech import Utterance, pieces
from micmesh.lab.rooms.synthetic import synthetic_readers
from micmesh.lab.scenario import Layout, Room, Walk


@pytest.mark.parametrize("layout", ["rounds", "boardroom", "classroom"])
@pytest.mark.parametrize(
    ("size_m", "nodes", "talkers"),
    [((15, 11, 3.4), 60, 8), ((6, 10, 3), 48, 8), ((5, 4, 2.5), 6, 3), ((9, 7, 3), 1, 1)],
)
def test_every_talker_sits_near_a_node(layout: Layout, size_m: Point, nodes: int, talkers: int) -> None:
    for seed in range(5):
        placed = lay_out(Room(layout=layout, size_m=size_m, nodes=nodes, talkers=talkers), default_rng(seed))
        assert (len(placed.nodes_m), len(placed.seats_m)) == (nodes, talkers)
        everything_m = np.array(placed.nodes_m + placed.seats_m + placed.vents_m)
        assert np.all((everything_m > 0) & (everything_m < size_m))
        for seat_m in placed.seats_m:
            assert 0.5 <= min(math.dist(seat_m, node_m) for node_m in placed.nodes_m) <= 1.2
        assert all(math.dist(*pair) >= 0.4 for pair in combinations(placed.seats_m, 2))


def test_some_round_tables_are_shared() -> None:
    placed = lay_out(Room(mics_per_node=3), default_rng(0))
    tables = {min(placed.tables, key=lambda table: math.dist(table.centre_m, seat[:2])) for seat in placed.seats_m}
    assert (len(placed.tables), len(tables)) == (10, 6)
    assert [math.dist(*pair) for pair in combinations(placed.mics_m[0], 2)] == pytest.approx([0.04] * 3)


def test_more_talkers_than_fit_are_refused() -> None:
    with pytest.raises(InputError, match="talkers"):
        lay_out(Room(size_m=(2, 2, 2), nodes=1, talkers=16), default_rng(0))


def test_a_seated_mouth_sways_as_far_as_asked_and_never_jumps() -> None:
    room = Room(sway_cm=3)
    placed = lay_out(room, default_rng(0))
    mouth_m = plan_route(room, placed, 0, 1200, default_rng(1)).mouth_m(np.arange(0, 1200, 0.02))
    assert np.sqrt(np.square(mouth_m - placed.seats_m[0]).sum(axis=1).mean()) == pytest.approx(0.03, rel=0.06)
    assert np.linalg.norm(np.diff(mouth_m, axis=0), axis=1).max() < 0.005


@pytest.mark.parametrize("metres", [4, 30])
def test_a_walk_covers_its_distance_in_its_time_inside_the_room(metres: float) -> None:
    room = Room(sway_cm=0, walks=(Walk(talker=1, at_s=10, for_s=20, metres=metres),))
    times_s = np.arange(0, 40, 0.01)
    mouth_m = plan_route(room, lay_out(room, default_rng(0)), 1, 40, default_rng(1)).mouth_m(times_s)
    steps_m = np.linalg.norm(np.diff(mouth_m, axis=0), axis=1)
    assert steps_m.sum() == pytest.approx(metres, rel=0.01)
    assert times_s[np.flatnonzero(steps_m > 1e-9)[[0, -1]]] == pytest.approx([10, 30], abs=0.02)
    assert np.all((mouth_m > 0) & (mouth_m < room.size_m))


@dataclass(frozen=True)
class CountingReader:
    """Says W00 to W89, each a burst of noise of 0.4 s, with a pause after every third."""

    name = "counting"

    def fingerprint(self) -> str:
        return "counting"

    def utterances(self, random: Generator) -> Iterator[Utterance]:
        for first in range(0, 90, 15):
            phrases = np.pad(random.standard_normal((5, 19_200), np.float32), [(0, 0), (0, 4800)])
            yield Utterance(phrases.ravel(), " ".join(f"W{word:02}" for word in range(first, first + 15)))


def test_turns_are_cut_at_pauses_and_keep_their_words() -> None:
    cut = list(pieces(CountingReader().utterances(default_rng(0)), default_rng(1)))
    words = [word for piece in cut for word in piece.words]
    assert len(words) > 70
    assert words == [f"W{word:02}" for word in range(len(words))]
    for piece in cut:
        assert 2 <= len(piece.samples) / RATE_HZ <= 8
        assert np.count_nonzero(np.abs(piece.samples) > 0.01) / 6400 == pytest.approx(len(piece.words), abs=0.3)
        assert np.abs(piece.samples[-800:]).max() < 0.01


@pytest.mark.parametrize(("at_once", "skew"), [(0.5, 0), (1.3, 0.7), (2, 1), (3, 0), (6.5, 0), (8, 0)])
def test_as_many_talk_at_once_as_asked_in_the_shares_asked(at_once: float, skew: float) -> None:
    samples = 1200 * RATE_HZ
    turns, speech = plan_turns(Room(at_once=at_once, skew=skew), [CountingReader()] * 8, samples, default_rng(2))
    by_talker = [[turn for turn in turns if turn.talker == talker] for talker in range(8)]
    shares = np.array([sum(turn.stop - turn.start for turn in own) for own in by_talker]) / samples
    weights = np.arange(1.0, 9) ** -skew
    assert shares.sum() == pytest.approx(at_once, rel=0.02)
    assert shares == pytest.approx(at_once * weights / weights.sum(), abs=0.015)
    assert all(earlier.stop <= later.start for own in by_talker for earlier, later in pairwise(own))
    assert max(len(own) for own in speech) < 46 * RATE_HZ  # reused, not copied


@pytest.mark.slow
def test_the_voices_that_need_no_download_are_distinct_and_repeatable() -> None:
    readers = synthetic_readers()
    said = [next(reader.utterances(default_rng(0))) for reader in [*readers, readers[0]]]
    assert len({utterance.samples.tobytes() for utterance in said}) == len(readers) >= 8
    assert all(len(utterance.samples) > 8 * RATE_HZ and len(utterance.text.split()) > 30 for utterance in said)


@pytest.mark.parametrize(("size_m", "rt60_s"), [((15, 11, 3.4), 0.5), ((6, 5, 3), 0.25)])
def test_responses_match_the_full_image_method_and_ring_as_long_as_asked(size_m: Point, rt60_s: float) -> None:
    room = Room(size_m=size_m, rt60_s=rt60_s, nodes=6, talkers=1, layout="classroom")
    placed, image_sources = lay_out(room, default_rng(0)), find_image_sources(room, default_rng(0))
    absorption, _ = find_absorption(room, image_sources, [(placed.seats_m[0], node_m) for node_m in placed.nodes_m])
    shoebox = pyroomacoustics.ShoeBox(size_m, fs=RATE_HZ, materials=pyroomacoustics.Material(absorption), max_order=40)
    shoebox.add_source(placed.seats_m[0])
    shoebox.add_microphone_array(np.transpose(placed.nodes_m))
    shoebox.compute_rir()
    band = signal.butter(4, (500, 6000), "bandpass", fs=RATE_HZ, output="sos")
    rt60s_s, tails_db = [], []
    for node_m, (full,) in zip(placed.nodes_m, shoebox.rir, strict=True):
        ours = signal.sosfilt(band, image_sources.response(placed.seats_m[0], node_m, absorption))
        theirs = signal.sosfilt(band, full[40:])  # it starts half an interpolation filter late
        assert 20 * np.log10((ours[:640] - theirs[:640]).std() / theirs[:640].std()) < -20
        tails_db.append(10 * np.log10(np.square(ours[1600:]).sum() / np.square(theirs[1600:]).sum()))
        rt60s_s.append(pyroomacoustics.experimental.measure_rt60(ours, RATE_HZ, decay_db=30))
    assert np.mean(tails_db) == pytest.approx(0, abs=1.5)
    assert np.median(rt60s_s) == pytest.approx(rt60_s, rel=0.15)
