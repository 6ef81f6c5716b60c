"""The audit passes a perfect chain of takeovers, and fails one that wrongs its talker or carries another."""

import numpy as np
import pytest
from scipy import signal

from audit.record import Frame, Reading, Record
from audit.truth import RATE_HZ, Truth, in_band
from audit.verdict import judge

SAMPLES, FRAMES = 1024, 160


def found(turns: list[list[tuple[int, int]]], streams: list[list[tuple[str, int]]]) -> tuple[int, int]:
    """Counts the misses, and the successors that carry another talker. Talker 0 sits at node 0, and 1 at node 2.

    Each stream takes over the last, and is given as runs of one kind of frame.
    """
    random, slots = np.random.default_rng(0), np.arange((FRAMES + 8) * SAMPLES) // SAMPLES
    in_turn = np.array([np.any([(first <= slots) & (slots < stop) for first, stop in its], axis=0) for its in turns])
    voices = 0.03 * signal.lfilter([1], [1, -0.8], random.normal(size=in_turn.shape)) * in_turn
    apart = abs(np.arange(3) - np.array([[0], [2]]))
    images = np.array([[np.roll(voices[talker], 9 * far) / (1 + far) for far in apart[talker]] for talker in (0, 1)])
    images[1] *= 2  # the neighbour is the louder
    mics = images.sum(0) + 0.003 * random.normal(size=(3, len(slots)))
    kinds = {  # sound, nodes, degraded
        "own": (images[0, 0], (0, 1), False),
        "own muted": (0 * mics[0], (0,), False),
        "own fallback": (mics[0], (0,), True),
        "other": (images[1, 2], (2, 1), False),
        "other spoilt": (images[1, 2] * 0.5, (2, 1), False),
        "other muted": (0 * mics[2], (2,), False),
        "other passthrough": (mics[2], (2,), False),
        "other fallback": (mics[2], (2,), True),
    }
    frames, links, slot = [], [], 2
    for stream, runs in enumerate(streams):
        link = {"type": "same_talker", "stream": str(stream), "as": str(stream - 1), "takeover": True}
        links += [link | {"received_at": slot * SAMPLES / RATE_HZ + 0.2}] * bool(stream)
        for seq, (sound, nodes, degraded) in enumerate(kinds[kind] for kind, count in runs for _ in range(count)):
            audio = np.round(sound[slot * SAMPLES :][:SAMPLES] * 32768).astype("<i2").tobytes()
            at = slot * SAMPLES / RATE_HZ
            labels = (str(stream), seq, 5, nodes if any(audio) else nodes[:1], nodes[0], degraded, SAMPLES, "")
            frames.append(Frame(*labels, at, at + 0.2, at + 0.201, active=0.5, audio=audio))
            slot += 1
    record = Record(0.0, [Reading("steady", frames, links)], Reading("archive", frames), [], [], [])
    breaches = judge(record, Truth(mics, in_band(mics), in_band(images), in_turn, np.eye(3))).breaches
    return sum(it.promise == "never_worse" for it in breaches), sum("another talker" in it.detail for it in breaches)


FIRST, THEN_THE_OTHER = [("own", 98)], [[(0, 98)], [(99, 168)]]
RIGHT = {
    "a fallback while its talker rests": (THEN_THE_OTHER, [FIRST, [("own fallback", 10), ("own", 50)]]),
    "a long fallback, and then both speak": (
        [[(0, 30), (130, 168)], [(31, 168)]],
        [[("own", 30)], [("own fallback", 98), ("own", 30)]],
    ),
}
WRONG = {
    "no takeover, a long fallback, and then both speak": (
        [[(0, 10), (140, 168)], [(11, 168)]],
        [[("own", 8), ("own fallback", 130), ("own", 20)]],
    ),
    "no takeover, carries the other by fallback, and then mutes them": (
        [[(0, 20)], [(21, 168)]],
        [[("own", 18), ("own fallback", 112), ("own muted", 28)]],
    ),
    "no takeover, and falls back to the other's microphone": (
        [[(0, 10), (140, 168)], [(11, 168)]],
        [[("own", 8), ("other fallback", 130), ("own", 20)]],
    ),
    "no takeover, and mutes its talker after a long fallback": (
        [[(0, 20), (140, 168)], [(21, 138)]],
        [[("own", 18), ("own fallback", 120), ("own muted", 20)]],
    ),
    "mutes its talker": ([[(0, 168)], [(166, 168)]], [FIRST, [("own muted", 60)]]),
    "filters the other": (THEN_THE_OTHER, [FIRST, [("other", 60)]]),
    "filters the other briefly": (THEN_THE_OTHER, [FIRST, [("other", 15), ("other muted", 45)]]),
    "passes the other's microphone briefly": (
        THEN_THE_OTHER,
        [FIRST, [("other passthrough", 15), ("other muted", 45)]],
    ),
    "falls back to the other's microphone": (THEN_THE_OTHER, [FIRST, [("other fallback", 30), ("other muted", 30)]]),
    "falls back to the other's microphone, and then both speak": (
        [[(0, 30), (130, 168)], [(31, 168)]],
        [[("own", 30)], [("other fallback", 98), ("own", 30)]],
    ),
    "changes talker behind a short stream, and spoils them": (
        [[(0, 122)], [(123, 168)]],
        [[("own", 120)], [("own fallback", 2)], [("other spoilt", 36)]],
    ),
    "changes talker behind a short stream, and had muted the first": (
        [[(0, 60)], [(61, 168)]],
        [[("own", 20), ("own muted", 38)], [("own fallback", 2)], [("other", 98)]],
    ),
    "has few filtered frames, and mutes": ([[(0, 168)], [(166, 168)]], [[("own", 8)], [("own", 7), ("own muted", 60)]]),
}


@pytest.mark.parametrize("name", RIGHT)
def test_a_perfect_chain_passes(name: str) -> None:
    assert found(*RIGHT[name]) == (0, 0)


@pytest.mark.parametrize("name", WRONG)
def test_a_faulty_chain_fails(name: str) -> None:
    assert any(found(*WRONG[name]))
