"""Holds a finished audit against the promises of the room track and of the twin, and exits with 1 on any breach."""

import argparse
import json
import math
import sys
from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import numpy as np
import soundfile

from audit.damage import until, witnesses
from audit.privacy import Orders, Span
from audit.record import Breach, Json, Record, read_lines
from audit.truth import RATE_HZ, in_band

_TRACK_PREFIX = "536870911-"
_LEAST_HOLE_S = 0.3 + 0.04  # the documents' figure, and what `room_track_of` leaves out on both sides
_EDGE_S = 1.0  # beside an order, and beside the ends of the run
_FETCH_S = 60.0  # for which the track may wait, once a gateway can ask for it
_PIECE, _SEARCHED = 1024, 480  # samples
_MATCH_DB = 10.0
_LOUD_DB = 20.0  # over the track's quiet pieces. The codec spends few bits on noise.
_SILENT = 1e-10  # in power, under one step of 16 bits
_DEADLINE_S = 0.25
_UNDISTURBED_S = 5.0  # before a fault, after which a standby must be a twin
_TAKEOVER_S = 1.0


def holes_in_the_track(record: Record, orders: Orders) -> list[Span]:
    """Returns the spans of listening that the room track lacks, and that no order hides."""
    start, stop = record.started_at, record.started_at + record.duration_s
    covered = [(-math.inf, start + _EDGE_S), (stop - _EDGE_S, math.inf)]
    covered += [(frame.captured_at, frame.ends_at) for frame in record.room_track]
    covered += [(mute.ordered_at - _EDGE_S, mute.resumed_at + _EDGE_S) for mute in orders.mutes]
    covered += [(-math.inf, order["received_at"] + _EDGE_S) for order in orders.given if order["type"] == "erase"]
    holes, reached = [], -math.inf
    for first, last in sorted(covered):
        if first - reached >= _LEAST_HOLE_S:
            holes.append((reached, first))
        reached = max(reached, last)
    return holes


def check_holes(record: Record, holes: list[Span], nodes: int, is_whole: bool) -> Iterator[Breach]:
    for start, stop in holes:
        span = f"{start - record.started_at:.1f} to {stop - record.started_at:.1f} s"
        moments = np.arange(start, stop, 0.1).tolist()
        recorded = [at for at in moments if witnesses(record, nodes, at, _reachable_at(record, at) + _FETCH_S)]
        if 0.1 * len(recorded) >= _LEAST_HOLE_S:
            yield Breach("track_hole", f"the room track lacks {span}, of which living nodes had {len(recorded) / 10} s")
        if is_whole:
            yield Breach("track_not_whole", f"the export is called whole, and its room track lacks {span}")


def _reachable_at(record: Record, at: float) -> float:
    """Returns when the outages of the gateway and the radio that cover that moment had ended."""
    for fault in sorted(record.faults, key=lambda fault: fault["at"]):
        if fault["target"] in ("gateway", "radio") and fault["at"] <= at:
            at = max(at, fault["until"] or at)
    return at


def matches_db(folder: Path, started_at: float) -> dict[float, float]:
    """Returns how well a piece of each microphone's stretch of `room.flac` matches that node, if it is loud."""
    export = folder / "export"
    summary = json.loads((export / "export.json").read_text())
    if not summary["room_track"]:
        return {}
    track = in_band(soundfile.read(export / summary["room_track"])[0])
    offset = round((datetime.fromisoformat(summary["start"]).timestamp() - started_at) * RATE_HZ)
    stretches = [*read_lines(export / "room-microphones.jsonl"), {"first_sample": len(track)}]
    powers = track[: len(track) // _PIECE * _PIECE].reshape(-1, _PIECE).var(axis=1)
    loud = np.percentile(powers[powers > _SILENT], 5) * 10 ** (_LOUD_DB / 10)
    found = {}
    for stretch, following in pairwise(stretches):
        first = stretch["first_sample"] + _PIECE
        piece, near = track[first : first + _PIECE], offset + first
        if following["first_sample"] < first + _PIECE or near < _SEARCHED:
            continue
        if piece.var() < loud:
            continue
        path = folder / "mics" / f"{stretch['node']}.wav"
        mic = soundfile.read(path, start=near - _SEARCHED, stop=near + _PIECE + _SEARCHED)[0]
        if len(mic) == _PIECE + 2 * _SEARCHED:
            found[near / RATE_HZ] = _match_db(piece, in_band(mic))
    return found


def _match_db(piece: np.ndarray, mic: np.ndarray) -> float:
    """Returns the best match, at any delay in steps of an eighth of a sample."""
    size = 2 * len(mic)
    products = 8 * np.fft.irfft(np.fft.rfft(mic, size) * np.fft.rfft(piece, size).conj(), 8 * size)
    energies = np.convolve(mic**2, np.ones(len(piece)), "valid").repeat(8)
    share = (products[: len(energies)] ** 2 / energies).max() / (piece @ piece)
    return float(-10 * np.log10(max(1 - share, 1e-6)))


def check_it_is_no_stream(record: Record) -> Iterator[Breach]:
    for reading in (*record.live, record.archive):
        streams = {frame.stream for frame in reading.frames} | {event.get("stream", "") for event in reading.events}
        if any(stream.startswith(_TRACK_PREFIX) for stream in streams):
            yield Breach("track_in_a_stream", f"{reading.name} has the room track as a stream")


def lone_failures(record: Record) -> Iterator[Json]:
    """Yields each fault of the leader that met two undisturbed gateways and a good radio, and no other fault."""
    for fault in (fault for fault in record.faults if fault["target"] == "gateway"):
        start, stop = fault["at"] - _UNDISTURBED_S, fault["at"] + _TAKEOVER_S
        others = [other for other in record.faults if other is not fault and other["at"] < stop]
        is_disturbed = any(other["target"] in ("gateway", "radio") and until(other) > start for other in others)
        is_joined = any(other["target"] != "archive" and other["at"] > fault["at"] - _TAKEOVER_S for other in others)
        if not (is_disturbed or is_joined):
            yield fault


def check_takeover(record: Record, fault: Json, twins_led_at: list[float]) -> Iterator[Breach]:
    at = fault["at"]
    name = f"{fault['do']} of the leader at {at - record.started_at:.1f} s"
    if until(fault) > at + _TAKEOVER_S and not any(at <= led_at < at + _TAKEOVER_S for led_at in twins_led_at):
        yield Breach("twin_absent", f"no twin took over after the {name}")
    frames = (frame for frame in record.live[0].frames if -_DEADLINE_S < frame.captured_at - at < _TAKEOVER_S)
    taken_over = {*record.takeovers, *record.takeovers.values()}  # a nameless remark always comes late
    ages_s = [frame.received_at - frame.captured_at for frame in frames if frame.stream in taken_over]
    if late := [age_s for age_s in ages_s if age_s > _DEADLINE_S]:
        yield Breach("twin_late", f"{len(late)} of {len(ages_s)} frames were up to {max(late):.2f} s old at the {name}")


def judge(top: Path, room: Json) -> tuple[list[Breach], dict[str, float]]:
    """Returns the breaches of one room, and figures that show how much there was to check."""
    folder = top / room["name"]
    record = Record.load(top / "run", room["name"], folder)
    holes = holes_in_the_track(record, Orders(record))
    is_whole = json.loads((folder / "export" / "export.json").read_text())["whole"]
    breaches = [*check_holes(record, holes, room["nodes"], is_whole), *check_it_is_no_stream(record)]
    matches = matches_db(folder, record.started_at)
    for at_s, match_db in matches.items():
        if match_db < _MATCH_DB:
            breaches.append(Breach("track_not_bare", f"at {at_s:.2f} s it matches its node by {match_db:.1f} dB"))
    failures = [*lone_failures(record)] if room["standby_gateway"] else []
    led_at = [note["at"] for note in read_lines(top / "run" / "notes.jsonl", room["name"]) if note["kind"] == "twin"]
    for fault in failures:
        breaches += check_takeover(record, fault, led_at)
    figures = {
        "track_s": round(sum(frame.samples for frame in record.room_track) / RATE_HZ, 1),
        "holes_s": round(sum(stop - start for start, stop in holes), 1),
        "pieces_matched": len(matches),
        "lone_failures": len(failures),
    }
    return breaches, figures


def main() -> int:
    parser = argparse.ArgumentParser("python -m audit.track_and_twin", description=__doc__)
    parser.add_argument("folder", type=Path, help="of `python -m audit`")
    top, status = parser.parse_args().folder, 0
    for room in json.loads((top / "run" / "run.json").read_text())["scenario"]["room"]:
        breaches, figures = judge(top, room)
        print(f"{room['name']}:", ", ".join(f"{name} {value}" for name, value in figures.items()))
        for breach in breaches:
            print(f"  BROKEN {breach.promise}: {breach.detail}")
            status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
