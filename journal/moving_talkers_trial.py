"""Holds cheap models of a swaying talker against a fresh response every 16 ms. Its argument is a speech folder."""

import sys

import numpy as np
from scipy import signal

from micmesh.lab.rooms import render
from micmesh.lab.rooms.acoustics import find_mirrors
from micmesh.scenario import parse, random_for
from micmesh.scene import Scene
from micmesh.sound import RATE_HZ, Floats, Point

SECONDS = 12
SAMPLES = SECONDS * RATE_HZ


def error_db(heard: Floats, exact: Floats) -> float:
    band = signal.butter(6, (100, 7000), "bandpass", fs=RATE_HZ, output="sos")
    return float(10 * np.log10(signal.sosfilt(band, heard - exact).var() / signal.sosfilt(band, exact).var() + 1e-20))


def models(scene: Scene, seed: int, node: int) -> dict[str, Floats]:
    mirrors = find_mirrors(scene.room, random_for(seed, scene.room.name, "mirrors"))
    mic_m, absorption = scene.layout.nodes_m[node], scene.truth.absorption
    dry = scene.dry(0, 0, SAMPLES) * scene.truth.gains[node][0]

    def mouth_m(time_s: float) -> Point:
        x, y, z = scene.mouth_m(0, time_s)[0]
        return x, y, z

    def cross_faded(times_s: Floats, still_echoes: bool = False) -> Floats:
        heard = np.zeros(SAMPLES + mirrors.taps)
        seated = mirrors.reflections(scene.layout.seats_m[0], mic_m, absorption).sum(axis=0)
        for index, time_s in enumerate(times_s):
            around_s = times_s[max(index - 1, 0)], times_s[min(index + 1, len(times_s) - 1)]
            span = np.arange(*np.clip(np.rint(np.multiply(around_s, RATE_HZ)), 0, SAMPLES).astype(int))
            if len(span):
                share = np.interp(span / RATE_HZ, times_s, np.arange(len(times_s)) == index)
                response = mirrors.response(mouth_m(time_s), mic_m, absorption)
                if still_echoes:
                    response += seated - mirrors.reflections(mouth_m(time_s), mic_m, absorption).sum(axis=0)
                piece = signal.fftconvolve(dry[span] * share, response)
                heard[span[0] : span[0] + len(piece)] += piece
        return heard[:SAMPLES]

    return {
        "exact": cross_faded(np.arange(0, SECONDS + 0.1, 0.016)),
        "still": signal.fftconvolve(dry, mirrors.response(scene.layout.seats_m[0], mic_m, absorption))[:SAMPLES],
        "only the direct path moves": cross_faded(np.arange(0, SECONDS + 1, 0.125), still_echoes=True),
        "cross-fade from rest to rest": cross_faded(np.array(scene.truth.routes[0].sways_s)),
        "cross-fade every 250 ms": cross_faded(np.arange(0, SECONDS + 1, 0.25)),
        "twelve directions": scene.image(0, node, 0, SAMPLES).astype(np.float64),
    }


def beyond_rank_db(heard: Floats, rank: int) -> float:
    """The share of (microphone, sample) that no fixed `rank` vectors in each bin explain: what a filter cannot null."""
    spectra = signal.stft(heard, nperseg=2048)[2].transpose(1, 0, 2)[13:896]
    powers = np.linalg.svd(spectra, compute_uv=False) ** 2
    return float(10 * np.log10(powers[:, rank:].sum() / powers.sum()))


def main() -> None:
    figures: dict[str, list[list[float]]] = {}
    for seed in (1, 2, 3):
        scenario = parse({"seed": seed, "duration_s": SECONDS, "room": [{"talkers": 1, "at_once": 1}]})
        scene = Scene.load(render(scenario, sys.argv[1])["aspen"])
        by_distance = np.argsort(np.linalg.norm(np.subtract(scene.layout.nodes_m, scene.layout.seats_m[0]), axis=1))
        nodes = [models(scene, seed, int(node)) for node in by_distance[::5]]
        for name in nodes[0]:
            heard = np.array([node[name] for node in nodes])
            errors = [error_db(nodes[at][name], nodes[at][against]) for against in ("exact", "still") for at in (0, 4)]
            figures.setdefault(name, []).append([*errors, *(beyond_rank_db(heard, rank) for rank in (1, 4, 8))])
    print("model | from exact, near and far | from still, near and far | beyond rank 1, 4 and 8")
    for name, found_db in figures.items():
        print(name, np.mean(found_db, axis=0).round(1), sep=" | ")


if __name__ == "__main__":
    main()
