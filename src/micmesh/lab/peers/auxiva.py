"""Offline independent vector analysis (Ono 2011), as pyroomacoustics has it, on every talker's best microphones."""

import math

import numpy as np
from pyroomacoustics.bss import auxiva as separate

from micmesh.lab.peers.given import Given, Separated, Stft


def auxiva(
    given: Given, window: int = 2048, mics: int = 0, spare_sources: int = 0, rounds: int = 50, model: str = "laplace"
) -> Separated:
    """With more microphones than sources, this is OverIVA (Scheibler and Ono 2019)."""
    nodes, stft = given.best_nodes(max(mics, given.talkers)), Stft(window, overlaps=4)
    spectra = stft.analyse(given.mics[nodes] / given.mics[nodes].std()).astype(complex)
    band = (stft.hz > 50) & (stft.hz < 7500)  # beyond it the covariances are singular
    sources = np.zeros_like(spectra[: given.talkers + spare_sources])
    sources[:, band] = separate(spectra[:, band].T, n_src=len(sources), n_iter=rounds, model=model).T
    return Separated(stft.synthesise(sources, given.mics.shape[1]), nodes[: given.talkers], len(nodes), math.inf, True)
