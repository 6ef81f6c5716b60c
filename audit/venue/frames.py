"""The promises about sound, for clients that change proxies, and for each proxy's export."""

import base64
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from scipy import signal

from audit.clients import Habit
from audit.record import Breach, Json, Reading, client_reading
from audit.truth import RATE_HZ
from audit.venue.evidence import Evidence, Span, overlap_s
from audit.venue.sound import LISTENING

_IN_FLIGHT_S = 1  # a mute may also take sound from so long before it
_MISDATED_S = 0.1
_PIECE_FRAMES = 16


def span_of(frame: Json) -> Span:
    return frame["captured_at"], frame["captured_at"] + frame["samples"] / RATE_HZ


def digests(frames: list[Json]) -> dict[tuple[str, int], str]:
    return {(it["stream"], it["seq"]): it["digest"] for it in frames}


def check_frames(evidence: Evidence) -> Iterator[Breach]:
    stocks, muted = evidence.of("staff", "stock", when="closed"), evidence.mutes(surely=True)
    earlier = [frame for it in evidence.of("staff", "stock", when="upgraded") for frame in it["frames"]]
    for name in ("roamer", "library"):
        reading = client_reading(evidence.logs[name], Habit(name))
        yield from (Breach("client_raised", it["error"]) for it in reading.of("raised"))
        yield from _in_order(reading)
        for stock in stocks:
            yield from _against_export(reading, earlier + stock["frames"], evidence.mutes(surely=False))
        closed_at = evidence.mutes(surely=False)[-1][0]
        if not any(it.captured_at > closed_at - 12 and not it.late and not it.degraded for it in reading.frames):
            yield Breach("progress", f"{name} got no good frame in the last 12 s")
    readings = [evidence.of(it, "frame") for it in ("roamer", "library")] + [it["frames"] for it in stocks]
    for frame in (it for frames in readings for it in frames if overlap_s(*span_of(it), muted) > 0):
        yield Breach("muted_but_heard", f"{frame['stream']}:{frame['seq']}")
    yield from _phones_stopped(evidence)
    for frame, error_s in dating_errors(evidence):
        if abs(error_s) > _MISDATED_S:
            yield Breach("sound_misdated", f"{frame['stream']}:{frame['seq']} by {error_s:.3f} s")


def _in_order(reading: Reading) -> Iterator[Breach]:
    for stream, frames in reading.streams().items():
        skipped = reading.skipped(stream)
        for before, seq in pairwise([-1, *(it.seq for it in frames)]):
            if seq <= before or not skipped.issuperset(range(before + 1, seq)):
                yield Breach("seq_order", f"{reading.name} got {stream}:{seq} after {before}")
    yield from (Breach("digest_false", str(it)) for it in reading.frames if it.digest != it.true_digest())
    yield from (Breach("gap_damaged", str(it)) for it in reading.of("gap") if it["why"] == "damaged")


def _against_export(reading: Reading, export: list[Json], mutes: list[Span]) -> Iterator[Breach]:
    kept, saved = digests(export), digests(reading.of("saved"))
    got = {(it.stream, it.seq): it for it in reading.frames}
    for name, frame in got.items():
        if name in kept:
            if frame.digest != kept[name] or saved.get(name, frame.digest) != frame.digest:
                yield Breach("two_contents", str(frame))
            if name not in saved:
                yield Breach("saved_never_said", f"{reading.name}: {frame}")
        elif name in saved and overlap_s(frame.captured_at, frame.ends_at, mutes) <= 0:
            yield Breach("saved_lost", str(frame))
        elif overlap_s(frame.captured_at, frame.ends_at + _IN_FLIGHT_S, mutes) <= 0:
            yield Breach("live_not_archived", str(frame))
    repeated_from = {it["as"]: it["from_seq"] for it in reading.of("same_talker") if it.get("takeover")}
    for stream, seq in sorted(kept.keys() - got.keys()):
        if seq < repeated_from.get(stream, seq + 1):
            yield Breach("resume_lacks", f"{reading.name}: {stream}:{seq}")


def _phones_stopped(evidence: Evidence) -> Iterator[Breach]:
    """No order lets a phone send a sample from between a mute's confirmation and its end."""
    reads = [it for it in evidence.of("staff", "read") if it.get("confirmed") and it["values"]["state"] != "open"]
    quiet = [
        (min((it["received_at"] for it in reads if it["sent_at"] > start), default=end), end)
        for start, end in evidence.mutes(surely=True)
    ]
    for order in evidence.of("phones", "order", state=LISTENING):
        if (by_s := overlap_s(order["span"][0], order["span"][1], quiet)) > _MISDATED_S:
            yield Breach("phone_not_stopped", f"phone {order['phone']} may send {by_s:.1f} s of a mute")


def dating_errors(evidence: Evidence) -> Iterator[tuple[Json, float]]:
    """By how much `captured_at` is late, for each second of speech that is clearly found in some recording."""
    frames = {(it["stream"], it["seq"]): it for it in evidence.of("library", "frame") if it["audio"]}
    for (stream, seq), first in frames.items():
        names = [(stream, seq + it) for it in range(_PIECE_FRAMES)]
        if seq % _PIECE_FRAMES or not all(it in frames for it in names):
            continue
        piece = np.frombuffer(b"".join(base64.b64decode(frames[it]["audio"]) for it in names), "<i2").astype(float)
        places = round(first["captured_at"] * RATE_HZ) + np.arange(-3 * RATE_HZ, 3 * RATE_HZ + len(piece))
        around = evidence.microphones[:, places % evidence.microphones.shape[1]].astype(float)
        match = abs(signal.fftconvolve(around, piece[None, ::-1], "valid", axes=1))
        microphone, lag = np.unravel_index(match.argmax(), match.shape)
        if match.max() > 0.6 * np.linalg.norm(piece) * np.linalg.norm(around[microphone, lag : lag + len(piece)]):
            yield first, 3 - int(lag) / RATE_HZ
