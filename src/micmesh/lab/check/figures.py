"""The report's figures, for one room or pooled over many. A figure with under 5 s of data behind it is None."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import reduce
from operator import add
from statistics import mean, median
from typing import Any, TypeAlias

import numpy as np

from micmesh.common import RATE_HZ, Floats
from micmesh.lab.check.operations import AIR_STEP_S, SETTLING_S, Usage
from micmesh.lab.check.room import Outcome
from micmesh.lab.check.sound import DEADLINE_S
from micmesh.lab.check.talkers import LEAST_DATA_S, Talker

Figures: TypeAlias = dict[str, Any]
_WORD_FIGURES = (
    "wer",
    "gated_wer",
    "clear_wer",
    "talker_wer",
    "wer_best_mic",
    "wer_dry",
    "caption_wer",
    "caption_wer_best_mic",
    "wer_first_5s",
    "wer_first_5s_best_mic",
)


def figures(outcomes: Sequence[Outcome], duration_s: float) -> Figures:
    broken = sum((outcome.findings.counts for outcome in outcomes), Counter[str]())
    return {
        "broken": dict(sorted(broken.items())),
        **_quality([outcome for outcome in outcomes if outcome.scored], broken["never_worse"]),
        **_words(outcomes),
        **_delivery(outcomes),
        **_operations(outcomes, duration_s),
    }


def talker_figures(talker: Talker) -> Figures:
    snr_db, best_mic_snr_db = talker.spans["all"].snrs_db.tolist()
    return {
        "talker": talker.number,
        "turns_s": talker.turns_s,
        "gain_db": talker.spans["all"].gain_db,
        "solo_gain_db": talker.spans["solo"].gain_db,
        "overlap_gain_db": talker.spans["overlap"].gain_db,
        "snr_db": snr_db,
        "best_mic": talker.best_mic,
        "best_mic_snr_db": best_mic_snr_db,
        "leak_db": talker.leak_db,
        "first_word_s": talker.first_word_s,
        "worst_moment": talker.worst_moment and talker.worst_moment._asdict(),
        "streams": talker.streams,
        "doubles": talker.doubles,
    }


def cost_figures(usage: Usage | None, rooms: Sequence[str], all_rooms: int) -> Figures:
    """Processes that serve every room are shared out evenly."""
    if usage is None or usage.seconds < LEAST_DATA_S:
        return dict.fromkeys(("cores_per_room", "busiest_node_cpu", "node_mb"))
    own = [process for process in usage.processes if process.room in rooms]
    shared_s = sum(process.cpu_s for process in usage.processes if process.room is None)
    nodes = [process for process in own if process.kind == "node"]
    return {
        "cores_per_room": (sum(process.cpu_s for process in own) / len(rooms) + shared_s / all_rooms) / usage.seconds,
        "busiest_node_cpu": _over(max, (process.cpu_s / usage.seconds for process in nodes)),
        "node_mb": _over(max, (process.pss_mb for process in nodes)),
    }


def _over(summary: Callable[[list[float]], float], values: Iterable[float | None]) -> float | None:
    known = [float(value) for value in values if value is not None]
    return summary(known) if known else None


def _joined(arrays: Iterable[Floats]) -> Floats:
    return np.concatenate([np.empty(0), *arrays])


def _counts(outcomes: Sequence[Outcome]) -> Counter[str]:
    return sum((outcome.counts for outcome in outcomes), Counter[str]())


def _enough(frames: int, counts: Counter[str]) -> bool:
    """Whether so many frames of the usual length make 5 s."""
    return frames * counts["samples"] / max(1, counts["frames"]) >= LEAST_DATA_S * RATE_HZ


def _share(part: str, whole: str, counts: Counter[str]) -> float | None:
    return counts[part] / counts[whole] if _enough(counts[whole], counts) else None


def _share_of_time(part: str, whole: str, counts: Counter[str]) -> float | None:
    return counts[part] / counts[whole] if counts[whole] >= LEAST_DATA_S * RATE_HZ else None


def _quality(outcomes: Sequence[Outcome], violations: int) -> Figures:
    talkers = [talker for outcome in outcomes for talker in outcome.talkers]
    speakers = [talker for talker in talkers if talker.turns_s >= LEAST_DATA_S]
    main_talkers = [max(it.talkers, key=lambda talker: talker.turns_s) for it in outcomes if it.talkers]
    margins_db = _joined(outcome.margins_db for outcome in outcomes)
    losses_db, counts = _joined(outcome.fallback_losses_db for outcome in outcomes), _counts(outcomes)
    amplified = counts["amplified_turns"]

    def gains_db(span: str) -> list[float | None]:
        return [talker.spans[span].gain_db for talker in talkers]

    quality = {
        "gain_db": _over(mean, gains_db("all")),
        "worst_gain_db": _over(min, gains_db("all")),
        "main_talker_gain_db": _over(mean, (talker.spans["all"].gain_db for talker in main_talkers)),
        "solo_gain_db": _over(mean, gains_db("solo")),
        "overlap_gain_db": _over(mean, gains_db("overlap")),
        "gain_after_fault_db": reduce(add, (t.spans["after_fault"] for t in talkers)).gain_db if talkers else None,
        "first_ten_minutes_gain_db": _over(mean, gains_db("first_ten_minutes")),
        "last_ten_minutes_gain_db": _over(mean, gains_db("last_ten_minutes")),
        "snr_checked": len(margins_db),
        "snr_checked_filtered": counts["checked_filtered"],
        "snr_violations": violations,
        **{f"snr_violations_{cause}": counts[f"missed_{cause}"] for cause in ("filter", "identity", "silenced")},
        "snr_violations_by_all_sound": counts["missed_by_all_sound"],
        "worst_margin_db": margins_db.min().item() if len(margins_db) else None,
        "fallback_loss_db": losses_db.mean().item() if _enough(len(losses_db), counts) else None,
        "active_missed_share": _share("active_missed", "rated_speech", counts),
        "active_false_share": _share("active_false", "rated_out_of_turn", counts),
        "leak_db": _over(mean, (talker.leak_db for talker in talkers)),
        "talkers_found_share": _over(mean, (bool(talker.streams) for talker in speakers)),
        **{name: counts[name] for name in ("remarks", "remarks_missing", "remarks_unrecorded", "remarks_muted")},
        "ghost_streams": sum(len(outcome.ghosts) for outcome in outcomes),
        "stream_changes": sum(len(talker.streams[1:]) for talker in talkers),
        "unlinked_stream_changes": counts["unlinked_changes"],
        "wrong_same_talker": counts["wrong_links"],
        "wrong_same_talker_by_chain": counts["wrong_links_by_chain"],
        "mixed_streams": counts["mixed"],
        "loudly_mixed_streams": counts["loudly_mixed"],
        "der": _share_of_time("diarization_errors", "diarized", counts),
        "wrong_talker_share": _share_of_time("wrong_talker", "voiced", counts),
        "intrusion_s": _over(mean, (outcome.counts["intrusion"] / RATE_HZ for outcome in outcomes)),
        "amplified_in_one_stream_share": counts["amplified_in_one_stream"] / amplified if amplified else None,
        "first_word_s": _over(median, (talker.first_word_s for talker in speakers)),
        "first_word_however_late_s": _over(median, (talker.first_word_however_late_s for talker in speakers)),
    }
    return quality if outcomes else dict.fromkeys(quality)


def _words(outcomes: Sequence[Outcome]) -> Figures:
    def rate(name: str) -> float | None:
        rooms = [outcome.words[name] for outcome in outcomes if name in outcome.words]
        spoken = sum(room.spoken for room in rooms)
        return sum(room.errors for room in rooms) / spoken if spoken else None

    return {name: rate(name) for name in _WORD_FIGURES}


def _delivery(outcomes: Sequence[Outcome]) -> Figures:
    counts = _counts(outcomes)
    delays_s = _joined(outcome.delays_s for outcome in outcomes)
    saved_s = _joined(outcome.saved_delays_s for outcome in outcomes)
    tolls = [toll for outcome in outcomes for toll in outcome.tolls]
    spoken = counts["speech_samples"] >= LEAST_DATA_S * RATE_HZ
    return {
        "delay_p50_ms": 1000 * np.quantile(delays_s, 0.5).item() if spoken else None,
        "delay_p99_ms": 1000 * np.quantile(delays_s, 0.99).item() if spoken else None,
        "late_share": np.mean(delays_s > DEADLINE_S).item() if spoken else None,
        "clear_late_share": _share("clear_late", "clear_frames", counts),
        "clear_stand_in_share": _share("clear_stand_ins", "clear_frames", counts),
        "degraded_share": counts["degraded"] / len(delays_s) if spoken else None,
        "single_mic_share": counts["single_mic"] / len(delays_s) if spoken else None,
        "switches_per_min": counts["switches"] * 60 * RATE_HZ / counts["speech_samples"] if spoken else None,
        "recovery_s": _over(max, (seconds for outcome in outcomes for seconds in outcome.recoveries_s)),
        "late_per_fault_max": max((toll.late for toll in tolls), default=None),
        "degraded_per_fault_max": max((toll.degraded for toll in tolls), default=None),
        "saved_share": _share("saved", "frames", counts),
        "saved_p99_ms": 1000 * np.quantile(saved_s, 0.99).item() if _enough(len(saved_s), counts) else None,
        "unsaved_live_frames": counts["unsaved"],
        "takeovers": counts["takeovers"],
        "streams": counts["streams"],
        "talkers_listed": counts["talkers_listed"],
        "frames": counts["frames"],
        "backfill_frames": counts["backfill"],
        "lost_frames": counts["lost"],
    }


def _operations(outcomes: Sequence[Outcome], duration_s: float) -> Figures:
    airs = [outcome.airtime for outcome in outcomes if len(outcome.airtime.kbps) * AIR_STEP_S >= LEAST_DATA_S]
    second = np.full(round(1 / AIR_STEP_S), AIR_STEP_S)
    errors_ppm = _joined(outcome.clock_errors_ppm for outcome in outcomes)
    settled_s = duration_s - SETTLING_S
    most_epochs = max(outcome.counts["epochs"] for outcome in outcomes)
    return {
        "kbps_mean": _over(max, (air.kbps.mean() for air in airs)),
        "kbps_peak": _over(max, (np.convolve(air.kbps, second, "valid").max() for air in airs)),
        "datagrams_per_s": _over(max, (air.datagrams_per_s for air in airs)),
        "clock_error_ppm": np.sqrt(np.mean(errors_ppm**2)).item() if len(errors_ppm) >= LEAST_DATA_S else None,
        "epochs_per_min": most_epochs * 60 / settled_s if settled_s >= LEAST_DATA_S else None,
    }
