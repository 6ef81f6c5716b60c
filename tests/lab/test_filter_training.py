"""The filter's training: its hand-written slopes are the true ones, and following them helps."""

from pathlib import Path

import numpy as np

from micmesh.dsp.mwf.covariances import UNKNOWN_SOURCE
from micmesh.dsp.mwf.filter import WienerFilter, nets_from
from micmesh.dsp.mwf.observation import observe, power_of
from micmesh.dsp.mwf.steering import SteeringVectors
from micmesh.dsp.primitives.stft import BINS, analyse
from micmesh.dsp.primitives.units import BLOCK, Floats
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.lab.training.filter.losses import error_slope
from micmesh.lab.training.filter.material import Material, load_material, save_material
from micmesh.lab.training.filter.training import fresh_weights, train


def started(weights: Floats | None, talkers: int, mics: int) -> WienerFilter:
    wiener = WienerFilter(None if weights is None else nets_from(weights))
    wiener.rearrange([None] * talkers, [None] * mics, range(0, mics, mics // talkers))
    wiener.aim(*np.zeros((2, talkers, mics)))
    return wiener


def test_the_slope_of_the_voices_error_is_what_a_small_change_of_powers_shows() -> None:
    random, wiener = np.random.default_rng(0), started(None, talkers=2, mics=4)
    for _ in range(3):
        frame = random.normal(size=(4, 2 * BINS)).astype(np.float32).view(np.complex64)
        wiener.separate(frame, np.ones(4, bool), [0, 1])
    band, classes = wiener.bands[0], np.arange(4, dtype=np.int32)
    band.guess(observe(frame, np.ones(4, bool), SteeringVectors(*np.zeros((2, 4, 4), np.float32)), None), classes)
    band.shapes.start(0, band.frame)
    truth, usual, doubt = band.frame[1::2], np.full(2, 100, np.float32), np.zeros(4, np.float32)
    power, trim, change = random.uniform(0.5, 1, (3, 4, band.frame.shape[1])).astype(np.float32)
    trims = np.array([trim - 0.8, np.zeros_like(trim)])
    change *= 0.02 * np.array([[1], [-1], [0.5], [0]], np.float32)

    def loss(power: Floats) -> float:
        error = power_of(
            (band.shapes.fit(band.frame, doubt, classes, power).voices * (1 + trims[0]))[:UNKNOWN_SOURCE] - truth
        ).sum(1)
        return float(np.sum(0.5 * np.log(error + 0.001 * usual) + 2.5 * np.log(0.03 * usual + 0.2 * error)))

    measured = (loss(power * np.exp(change)) - loss(power * np.exp(-change))) / 2
    band.fit = band.shapes.fit(band.frame, doubt, classes, power)
    assert np.isclose(np.sum(error_slope(band, band.fit, trims, truth, usual)[0] * change), measured, rtol=0.03)


def error_db(weights: Floats, material: Material) -> float:
    talkers, members, samples = material.signals.shape
    wiener, error = started(weights, talkers, talkers * members), 0.0
    for start in range(0, samples - BLOCK, BLOCK):
        frame = analyse(material.signals[..., start : start + 2 * BLOCK]).reshape(-1, BINS)
        voices = wiener.separate(frame, np.ones(len(frame), bool), [*range(talkers)]).voices[:talkers]
        error += power_of(voices - analyse(material.voices[:, start : start + 2 * BLOCK])).sum()
    return float(10 * np.log10(error))


def test_a_little_training_beats_none(tmp_path: Path) -> None:
    room = {"name": "school", "layout": "boardroom", "size_m": [8, 5, 3], "rt60_s": 0.3, "nodes": 6, "talkers": 2}
    (folder,) = render(parse({"duration_s": 20, "room": [room | {"at_once": 1.5}]})).values()
    save_material(Scene.load(folder), np.random.default_rng(0), tmp_path)
    material, fresh = load_material(tmp_path), fresh_weights(np.random.default_rng(0))
    assert material.paths[-1, :, :, :, 1].any(axis=(1, 2)).all()
    assert error_db(train(fresh, [tmp_path], frames=600, jobs=1), material) < error_db(fresh, material) - 0.5
