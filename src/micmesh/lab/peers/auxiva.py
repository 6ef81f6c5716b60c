"""Offline independent vector analysis (Ono 2011), as pyroomacoustics has it, on every talker's best microphones."""

import math

import numpy as np
from pyroomacoustics.bss import auxiva as separate

from micmesh.lab.peers.given import Given, Separated, Stft


def auxiva(given: Given, window: int = 2048, rounds: int = 50, model: str = "laplace") -> Separated:
    nodes, stft = given.best_nodes(given.talkers), Stft(window, overlaps=4)
    spectra = stft.analyse(given.mics[nodes] / given.mics[nodes].std()).astype(complex)
    band = (stft.hz > 50) & (stft.hz < 7500)  # beyond it the covariances are singular
    sources = np.zeros_like(spectra)
    sources[:, band] = separate(spectra[:, band].T, n_iter=rounds, model=model).T
    return Separated(stft.synthesise(sources, given.mics.shape[1]), nodes[: given.talkers], len(nodes), math.inf, True)
