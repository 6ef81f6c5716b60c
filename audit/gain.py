"""A talker's gain over the room's best single microphone, by the definition of `gain_db`."""

import numpy as np

from audit.placing import Placed
from audit.truth import RATE_HZ, Truth, decibels, energy

_WARM_UP = 5 * RATE_HZ


def gain_db(talker: int, streams: list[list[Placed]], truth: Truth) -> float | None:
    """Whatever `streams` leave out counts as silence. Where they overlap, the longest counts."""
    counted = truth.in_turn[talker] & (np.cumsum(truth.in_turn[talker]) > _WARM_UP)
    counted[-RATE_HZ:] = False
    if counted.sum() < 5 * RATE_HZ:
        return None
    pairs = ((mic[counted], image[counted]) for mic, image in zip(truth.mics, truth.images[talker], strict=True))
    mic_snrs_db = [_scale_free_snr_db(float(mic @ image), energy(mic), energy(image)) for mic, image in pairs]
    best = int(np.argmax(mic_snrs_db))

    product = output = wanted = 0.0
    for stream in sorted(streams, key=len, reverse=True):
        for placed in stream:
            share = counted[placed.span]
            if len(share) == len(placed.sound) and share.any():
                sound, image = placed.sound[share], placed.sample(truth.images[talker, placed.frame.reference])[share]
                product, output, wanted = product + float(sound @ image), output + energy(sound), wanted + energy(image)
                counted[placed.span] = False
    wanted += energy(truth.images[talker, best][counted])
    return _scale_free_snr_db(product, output, wanted) - mic_snrs_db[best]


def _scale_free_snr_db(product: float, output: float, wanted: float) -> float:
    explained = product**2 / wanted
    return max(-10, decibels(explained / max(output - explained, 1e-20)))
