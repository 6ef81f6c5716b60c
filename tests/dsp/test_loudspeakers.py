"""A mouth is found behind its loudspeakers, and a mixing desk is heard only while its holder is the one who speaks."""

from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from micmesh.dsp.mwf.desk import DeskFeed
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.highpass import highpass_middle
from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.tracking.loudspeakers import presenter_among
from micmesh.dsp.tracking.precursor import EVEN_SUPPORT, MouthSearch, Precursor
from micmesh.dsp.tracking.residual import Residual
from micmesh.dsp.tracking.residual_reference import leads_of
from micmesh.dsp.tracking.sketch import BINS
from micmesh.dsp.tracking.tdoa import TdoaVector, aligned, overlap, steering
from micmesh.lab.training.filter.solo import SoloGuard
from tests.dsp.test_sketch import NOISE, far_above_the_noise, sketched

NODES, DESK, HOLDER = 20, 7, 1
LOUDSPEAKERS = TdoaVector(np.zeros(NODES, np.float32), np.ones(NODES, np.float32))


def mouth_by(nodes: slice, strength: float) -> TdoaVector:
    strengths = np.zeros(NODES, np.float32)
    strengths[nodes] = strength
    return TdoaVector(np.arange(NODES, dtype=np.float32) * 7 % 40 - 300, strengths)


def in_numpy(noise, mouth, beam):
    return leads_of(noise + mouth, beam, LOUDSPEAKERS)


def as_nodes_do(noise, mouth, beam):
    """From sketches. Their two bits a bin keep sqrt(2) / pi of a faint sound, which is made up for."""
    heard = np.ascontiguousarray((noise + mouth * np.pi / np.sqrt(2)).transpose(1, 2, 0), np.complex64)
    sketches = sketched(*[NOISE] * NODES)._replace(phases=np.packbits(np.signbit(heard.view(np.float32)), axis=2))
    return Residual(far_above_the_noise(sketches)).leads(beam.copy(), LOUDSPEAKERS, is_weighted=False)


BOTH_WAYS = pytest.mark.parametrize("leads", [in_numpy, as_nodes_do])


def search_for(mouths: list[TdoaVector], leads) -> list[Precursor]:
    """One window for each of the mouths."""
    random, search, found = np.random.default_rng(0), MouthSearch(), []
    for mouth in mouths:
        phasors = np.exp(2j * np.pi * random.random((BINS, 8, NODES + 1))).astype(np.complex64)
        beam = phasors[..., -1]
        heard = beam[..., None] * (steering(mouth.delays) * mouth.strengths)[:, None]
        found.append(search.find(leads(phasors[..., :-1], heard, beam), []))
    return found


@BOTH_WAYS
def test_a_mouth_that_one_window_does_not_show_is_found_in_several(leads) -> None:
    faint = mouth_by(slice(0, 5), 0.06)
    found = search_for([faint] * 8, leads)
    assert found[0].support < EVEN_SUPPORT < found[-1].support
    assert overlap(found[-1].paths, faint, sway=2) > 0.6


@BOTH_WAYS
def test_a_loud_mouth_that_falls_silent_does_not_hide_the_next_holders(leads) -> None:
    loud, faint = mouth_by(slice(10, 15), 0.3), mouth_by(slice(0, 5), 0.06)
    found = search_for([loud] * 8 + [faint] * 8, leads)
    assert found[8].support < EVEN_SUPPORT
    assert overlap(found[-1].paths, faint, sway=2) > 0.6


def test_mouths_that_share_one_node_do_not_overlap() -> None:
    assert overlap(mouth_by(slice(0, 5), 0.3), mouth_by(slice(4, 9), 0.3), sway=5) == pytest.approx(0, abs=1e-6)


def test_paths_are_aligned_by_those_that_agree() -> None:
    mouth = mouth_by(slice(0, 5), 0.3)
    later = TdoaVector(mouth.delays + 123 + 50 * (np.arange(NODES) == 2), mouth.strengths)
    assert aligned(later, mouth).delays[:5] - mouth.delays[:5] == pytest.approx([0, 0, 50, 0, 0], abs=0.01)


@pytest.mark.parametrize(
    ("active", "rivals", "level", "is_sent"),
    [(0.9, 0.9, 1, True), (0.001, 0.9, 0.01, True), (0.001, 0.001, 1, True), (0.001, 0.9, 1, False)],
    ids=["speech", "a pause", "an onset that the room has not heard yet", "the next holder's speech"],
)
def test_the_desk_is_its_holders_stream_until_somebody_else_speaks(
    active: float, rivals: float, level: float, is_sent: bool
) -> None:
    separator = Mock(Separator, rivals_chance=lambda _: rivals)
    feed, guard = DeskFeed(separator), SoloGuard(1)
    feed.arrange(DESK, HOLDER)
    blocks = 0.1 * np.random.default_rng(0).standard_normal((12, BLOCK), np.float32)
    blocks[-2:] *= level
    in_room = Estimate(np.ones(BLOCK, np.float32), np.ones(BLOCK, np.float32), ((0, 0),), 0.9, 1.0, None)
    for block, chance in zip(blocks, [0.9] * 11 + [active], strict=True):
        separator.push.return_value = {HOLDER: replace(in_room, active=chance), 2: in_room}
        estimates = feed.push({(DESK, 0): block}, {})
        sent = None if estimates[HOLDER].reference is None else guard.decide(estimates[HOLDER]).samples
    assert estimates[2] is in_room
    assert (sent is not None) == is_sent
    *_, desks = map(highpass_middle, np.hstack([blocks[:-1], blocks[1:]]))
    assert desks is not None and (sent is None or np.array_equal(sent, desks))


def test_a_presenter_is_still_the_only_holder_after_walking_to_another_track() -> None:
    lectern, aisle = SimpleNamespace(serial=1, held_hearings=100), SimpleNamespace(serial=2, held_hearings=20)
    assert presenter_among([lectern, aisle]) is None
    assert presenter_among([lectern, aisle], left={1}) is aisle
    assert presenter_among([lectern, aisle, SimpleNamespace(serial=3, held_hearings=20)], left={1}) is None
