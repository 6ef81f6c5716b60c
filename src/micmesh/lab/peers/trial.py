"""One peer in one room, measured by the checker's definitions."""

import math
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from statistics import mean

import numpy as np
from scipy.spatial.distance import cdist
from threadpoolctl import threadpool_limits

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.check.figures import Figures
from micmesh.lab.check.run import Run
from micmesh.lab.check.talkers import compare_in_step
from micmesh.lab.check.truth import Truth
from micmesh.lab.check.words import word_error_rate
from micmesh.lab.peers.auxiva import auxiva
from micmesh.lab.peers.central import central
from micmesh.lab.peers.given import Given, Separated, Stft
from micmesh.lab.peers.guided import guided
from micmesh.lab.peers.textbook import textbook
from micmesh.lab.peers.wired import automixer, best_microphone
from micmesh.lab.scenario import Scenario
from micmesh.lab.scene import Scene

PEERS: dict[str, Callable[[Given], Separated]] = {
    "best-mic": best_microphone,
    "automixer": automixer,
    "textbook": textbook,
    "auxiva": auxiva,
    "central": central,
    "gss": guided,
    "gss-wpe": partial(guided, dereverberate=True, rounds=3, reach_s=15),
}

_RAW_KBPS = 16 * RATE_HZ / 1000
_SORTING_WINDOW = 4096


def try_peer(peer: Callable[[Given], Separated], scenario: Scenario, folder: Path, *, words: bool) -> Figures:
    """`folder` has the sound of the scenario's one room. The delay is None if the peer needs the whole recording."""
    (room,) = scenario.rooms
    truth = Truth(Run(Path(), 0, scenario, True, {room.name: str(folder)}, ()), room)
    scene = truth.scene
    assert scene is not None
    with threadpool_limits(1):
        given, began_s = _given(scene), time.process_time()
        made = peer(given)
        cores = (time.process_time() - began_s) / scenario.duration_s
        voices = _sorted_by_truth(made, scene) if made.unsorted else made.voices
        scores = [compare_in_step(truth, talker, node, voices[talker]) for talker, node in enumerate(made.references)]
        wer = word_error_rate(scene, partial(_in_turn, scene, voices)) if words else None
    gains_db = [score.gain_db for score in scores if score.gain_db is not None]
    return {
        "gain_db": mean(gains_db) if gains_db else None,
        "worst_gain_db": min(gains_db, default=None),
        "wer": wer,
        "delay_p99_ms": 1000 * made.delay_s if made.delay_s < math.inf else None,
        "kbps_mean": made.mics * _RAW_KBPS,
        "cores_per_room": cores,
    }


def _given(scene: Scene) -> Given:
    nearness_db = -20 * np.log10(cdist(scene.layout.seats_m, scene.layout.nodes_m))
    nearness_db[:, [bad.node for bad in scene.room.bad_mics]] = -100
    mics = np.array([scene.mic(node, 0, scene.samples) for node in range(scene.room.nodes)])
    return Given(mics, np.nan_to_num(scene.mic_snr_db, nan=-100).clip(-100, 100), nearness_db, scene.turns)


def _in_turn(scene: Scene, voices: Samples, talker: int, start: int, stop: int) -> Samples:
    """Most peers have no VAD, so the truth mutes them, as it does the checker's best microphone."""
    inside = voices[talker, max(start, 0) : stop]
    padded = np.pad(inside, (max(-start, 0), stop - max(start, 0) - len(inside)))
    return np.asarray(padded * scene.in_turn(talker, start, stop))


def _sorted_by_truth(made: Separated, scene: Scene) -> Samples:
    """Each talker's candidate: the closest to its image in its turns, given the best factor at each frequency."""
    stft = Stft(_SORTING_WINDOW)
    candidates, voices = stft.analyse(made.voices), []
    for talker, node in enumerate(made.references):
        image = stft.analyse(scene.image(talker, node, 0, scene.samples)[None])[0]
        frames = scene.in_turn(talker, 0, scene.samples)[stft.middles(scene.samples)]
        products = np.einsum("ft,cft->cf", image[:, frames], candidates[..., frames].conj())
        factors = products / (np.square(abs(candidates[..., frames])).sum(2) + 1e-12)
        best = (factors * products.conj()).real.sum(1).argmax()
        voices.append(stft.synthesise(candidates[best] * factors[best, :, None], scene.samples))
    return np.array(voices)
