"""Who can be heard in each frame, by the truth about a room."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import soundfile
from numpy.typing import NDArray

from audit.record import Json
from audit.truth import RATE_HZ, in_band

Measured = dict[str, NDArray[Any]]

BLOCK = 256
_SEARCHED = 200  # samples on each side of where a frame says that it is
_TELLING_FRAMES = 16  # of clear filtered speech, to say whose a stream is


def measure(folder: Path, started_at: float, frames: Iterable[Json]) -> Measured:
    """For each audible frame, each talker's gain and share. For each block, the energy of each image and the rest."""
    images = np.load(folder / "images.npy", mmap_mode="r")
    talkers, nodes, samples = images.shape
    mics = np.stack([in_band(soundfile.read(folder / "mics" / f"{node}.wav")[0]) for node in range(nodes)])

    def by_block(sound: NDArray[Any]) -> Any:
        return np.square(sound[:, : samples // BLOCK * BLOCK]).reshape(nodes, -1, BLOCK).sum(-1)

    digests, gains, shares = [], [], []
    for digest, frame in {it["digest"]: it for it in frames}.items():
        pcm, first = np.frombuffer(frame["pcm"], "<i2"), round((frame["captured_at"] - started_at) * RATE_HZ)
        if pcm.any() and _SEARCHED <= first <= samples - len(pcm) - _SEARCHED:
            sound, first = in_band(pcm / 32768).astype(float), first - _SEARCHED
            mic = mics[frame["reference"], first:][: len(pcm) + 2 * _SEARCHED].astype(float)
            first += np.argmax(np.correlate(mic, sound) / np.sqrt(np.correlate(mic**2, np.ones(len(pcm))) + 1e-20))
            image = images[:, frame["reference"], first : first + len(pcm)].astype(float)
            product, power = image @ sound, np.square(image).sum(1) + 1e-20
            digests.append(digest)
            gains.append(product / power)
            shares.append(product**2 / power / (sound @ sound + 1e-20))
    return {
        "image": np.stack([by_block(image) for image in images]),
        "rest": np.stack([by_block(mics - image) for image in images]),
        "turns": np.load(folder / "turns.npy")[:, BLOCK // 2 :: BLOCK][:, : samples // BLOCK],
        "digests": np.array(digests),
        "gains": np.array(gains, "f4").reshape(-1, talkers),
        "shares": np.array(shares, "f4").reshape(-1, talkers),
    }


class Voices:
    def __init__(self, measured: Measured, started_at: float, frames: Iterable[Json]) -> None:
        self.image, self.rest, self.turns = measured["image"], measured["rest"], measured["turns"]
        self._started_at = started_at
        level = self.image.max(axis=1)
        usual = [row[turn].mean() if turn.any() else np.inf for row, turn in zip(level, self.turns, strict=True)]
        self.speaks = self.turns & (level > np.array(usual)[:, None] / 30)  # [talker, block]
        self.gains = dict(zip(measured["digests"].tolist(), measured["gains"], strict=True))
        shares = dict(zip(measured["digests"].tolist(), measured["shares"], strict=True))
        self.clear_frames = defaultdict[str, Counter[int]](Counter)  # by stream and talker
        for frame in (it for it in frames if len(it["nodes"]) + len(it["borrowed"]) > 1 and it["digest"] in shares):
            talker = int(shares[frame["digest"]].argmax())
            is_clear = shares[frame["digest"]][talker] > 0.6 and self.gains[frame["digest"]][talker] > 0.5
            self.clear_frames[frame["stream"]][talker] += bool(is_clear and self.is_speaking(talker, frame))

    def blocks(self, frame: Json) -> slice:
        first = max(0, round((frame["captured_at"] - self._started_at) * RATE_HZ / BLOCK))
        return slice(first, first + frame["samples"] // BLOCK)

    def is_speaking(self, talker: int, frame: Json) -> bool:
        return bool(self.speaks[talker, self.blocks(frame)].any())

    def carries(self, talker: int, frame: Json) -> bool:
        return not frame.get("lost") and frame["digest"] in self.gains and self.gains[frame["digest"]][talker] > 0.3

    def talker(self, *streams: str) -> int | None:
        """Whose filtered speech these streams have, if there is enough and nearly all of it is one person's."""
        counts = sum((self.clear_frames.get(stream, Counter()) for stream in streams), Counter[int]())
        sure = (it for it, count in counts.items() if count >= _TELLING_FRAMES and count >= 0.8 * counts.total())
        return next(sure, None)
