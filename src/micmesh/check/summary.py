"""The report in a few lines of text."""

from micmesh.check.figures import Figures
from micmesh.check.findings import MEANINGS

SECTIONS = {
    "sound": (
        "gain_db",
        "worst_gain_db",
        "solo_gain_db",
        "overlap_gain_db",
        "first_ten_minutes_gain_db",
        "last_ten_minutes_gain_db",
        "leak_db",
    ),
    "words": ("wer", "wer_best_mic", "wer_dry"),
    "never worse": ("snr_violations", "snr_checked", "worst_margin_db", "single_mic_share"),
    "talkers": ("talkers_found_share", "ghost_streams", "stream_changes", "first_word_s", "epochs_per_min"),
    "delay": ("delay_p50_ms", "delay_p99_ms", "late_share", "degraded_share"),
    "faults": ("recovery_s", "gain_after_fault_db", "lost_frames"),
    "saving": ("saved_share", "saved_p99_ms", "frames"),
    "cost": ("kbps_mean", "kbps_peak", "clock_error_ppm", "cores_per_room", "busiest_node_cpu", "node_mb"),
}


def shown(key: str, value: float | None) -> str:
    if value is None:
        return "-"
    if key.endswith(("_share", "_cpu")) or key.startswith("wer"):
        return f"{value:.2%}" if key.endswith("_share") else f"{value:.1%}"
    if isinstance(value, int) or key.endswith(("_ms", "_mb")) or key.startswith("kbps"):
        return f"{value:.0f}"
    return f"{value:.2f}"


def summary(report: Figures) -> str:
    lines = [f"BROKEN {name} x{count}: {MEANINGS[name]}" for name, count in report["broken"].items()]
    lines = lines or ["All four promises were kept." if report["frames"] else "No frame arrived: nothing to hold."]
    for title, keys in SECTIONS.items():
        if known := [f"{key} {shown(key, report[key])}" for key in keys if report.get(key) is not None]:
            lines.append(f"{title:>11}  " + "  ".join(known))
    for name, room in report["rooms"].items():
        gains = " ".join(shown("gain_db", talker["gain_db"]) for talker in room["talkers"])
        broken = sum(room["broken"].values())
        lines.append(f"{name:>11}  {room['streams']} streams, {broken} broken" + (gains and f", gains {gains}"))
    return "\n".join(lines)
