"""A rendered room, read from its folder. The folder is also a valid `recording`."""

import fcntl
import os
import weakref
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from micmesh.common import Floats, InputError, Samples
from micmesh.lab.recording import Recording
from micmesh.lab.scene.truth import Truth
from micmesh.lab.scene.voices import Voices

TRUTH_FILE = "truth.json"
MIC_SNR_FILE = "mic-snr-db.npy"


class Scene(Voices, Recording):
    """The recording, each voice within it, and the facts of the room. Audio stays on disk until it is asked for."""

    def __init__(self, folder: Path, truth: Truth) -> None:
        super().__init__(folder, truth)
        in_use = os.open(folder / TRUTH_FILE, os.O_RDONLY)
        weakref.finalize(self, os.close, in_use)
        fcntl.flock(in_use, fcntl.LOCK_SH)  # keeps the cache from evicting the room
        self.room = truth.room
        self.samples = truth.samples
        self.layout = truth.layout
        self.turns = truth.turns
        self.rt60_s = truth.rt60_s
        # (talker, node): the first microphone's scale-invariant SNR over the talker's turns, from 100 Hz to 7 kHz.
        self.mic_snr_db: Floats = np.load(folder / MIC_SNR_FILE)

    @classmethod
    def load(cls, folder: Path | str) -> Self:
        folder = Path(folder)
        if not (folder / TRUTH_FILE).is_file():
            raise InputError(f"{folder} holds no rendered room; running its scenario again will put it back")
        return cls(folder, msgspec.json.decode((folder / TRUTH_FILE).read_bytes(), type=Truth))

    def mic(self, node: int, start: int, stop: int) -> Samples:
        """What the node's first microphone recorded."""
        first: Samples = self.recorded(node, start, stop)[0]
        return first

    def mic_m(self, node: int, times_s: ArrayLike) -> Floats:
        """(time, xyz): the node's first microphone, which may be moved."""
        return self.truth.mic_m(node, np.atleast_1d(np.asarray(times_s, np.float64)))

    def mouth_m(self, talker: int, times_s: ArrayLike) -> Floats:
        """(time, xyz)."""
        return self.truth.routes[talker].mouth_m(np.atleast_1d(np.asarray(times_s, np.float64)))
