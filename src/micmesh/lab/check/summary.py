"""The report in a few lines of text."""

from micmesh.lab.check.figures import Figures
from micmesh.lab.check.findings import MEANINGS

SECTIONS = {
    "sound": {
        "gain_db": "gain over the best microphone, dB",
        "worst_gain_db": "for the worst talker",
        "main_talker_gain_db": "for the one who talks most",
        "solo_gain_db": "while nobody else talks",
        "overlap_gain_db": "while others talk",
        "first_ten_minutes_gain_db": "in the first ten minutes",
        "last_ten_minutes_gain_db": "in the last ten minutes",
        "leak_db": "others' voices in a stream, dB",
    },
    "words": {
        "wer": "errors on the streams",
        "gated_wer": "on those, muted by active",
        "talker_wer": "on those that same_talker joins, read as one",
        "wer_best_mic": "on the best microphones",
        "wer_dry": "on the dry voices",
        "caption_wer": "in the captions",
        "caption_wer_best_mic": "by their recogniser, on the best microphones",
        "wer_first_5s": "in each talker's first 5 s",
        "wer_first_5s_best_mic": "in those, on the best microphones",
    },
    "never worse": {
        "snr_violations": "frames over 1 dB worse",
        "snr_violations_filter": "of those, with mostly their own talker's sound",
        "snr_violations_identity": "with the talker in another stream, or another talker in this one",
        "snr_violations_silenced": "the rest",
        "snr_violations_by_all_sound": "if a takeover's streams were each judged by their own sound",
        "snr_checked": "frames checked",
        "snr_checked_filtered": "of those, filtered",
        "worst_margin_db": "the worst frame, dB",
        "single_mic_share": "frames from one microphone",
        "switches_per_min": "switches between filtered, one microphone and silence, a minute",
    },
    "talkers": {
        "der": "diarization errors",
        "wrong_talker_share": "speech under another talker",
        "intrusion_s": "another talker in a stream, s a room",
        "talkers_found_share": "found",
        "remarks_missing": "remarks or first words in no stream",
        "remarks_unrecorded": "of those, not in the room track either",
        "remarks_muted": "remarks or first words that the gate mutes",
        "talkers_listed": "talkers that a client lists, nameless ones too",
        "ghost_streams": "streams of nobody, or doubles",
        "stream_changes": "changes of stream",
        "unlinked_stream_changes": "of those, with no same_talker event",
        "wrong_same_talker": "same_talker events that join two talkers",
        "wrong_same_talker_by_chain": "likewise, leaving out a takeover's rightful fallbacks",
        "mixed_streams": "streams with a second talker",
        "loudly_mixed_streams": "of those, near their usual level",
        "amplified_in_one_stream_share": "turns on loudspeakers that are in exactly one stream",
        "first_word_s": "speech missed at first, s",
        "first_word_however_late_s": "even with backfill, s",
        "active_missed_share": "speech not marked active",
        "active_false_share": "other sound marked active",
        "epochs_per_min": "epochs a minute",
    },
    "delay": {
        "delay_p50_ms": "median, ms",
        "delay_p99_ms": "99th percentile, ms",
        "late_share": "frames past 250 ms",
        "degraded_share": "frames degraded",
    },
    "faults": {
        "recovery_s": "longest recovery, s",
        "late_per_fault_max": "most frames late after one fault",
        "degraded_per_fault_max": "most frames degraded after one fault",
        "gain_after_fault_db": "gain just after losing a head, dB",
        "fallback_loss_db": "degraded frames below the best living microphone, dB",
        "takeovers": "streams that a new gateway took over",
        "lost_frames": "frames that nobody recorded",
    },
    "saving": {
        "saved_share": "frames saved",
        "saved_p99_ms": "99% saved within, ms",
        "unsaved_live_frames": "frames heard live, of which faults took every copy",
        "frames": "frames",
    },
    "cost": {
        "kbps_mean": "air, kbps",
        "kbps_peak": "in the busiest second",
        "datagrams_per_s": "datagrams a second",
        "clock_error_ppm": "clock error, ppm",
        "cores_per_room": "cores a room",
        "busiest_node_cpu": "busiest node, of one core",
        "node_mb": "largest node, MB",
    },
}


def shown(key: str, value: float | None) -> str:
    if value is None:
        return "-"
    if key.endswith(("_share", "_cpu")) or {"wer", "der"} & set(key.split("_")):
        return f"{value:.2%}" if key.endswith("_share") else f"{value:.1%}"
    if isinstance(value, int) or key.endswith(("_ms", "_mb")) or key.startswith(("kbps", "datagrams")):
        return f"{value:.0f}"
    return f"{value:.1f}" if key == "turns_s" else f"{value:.2f}"


def headlines(report: Figures) -> list[tuple[str, str]]:
    """The five figures that matter most, of those that the run has, each with what it means."""
    wer_best_mic = shown("wer", report["wer_best_mic"])
    wanted = {
        "gain_db": ("{} dB", "cleaner than the best single microphone"),
        "wer": ("{}", f"word errors, where the best microphone has {wer_best_mic}"),
        "delay_p99_ms": ("{} ms", "from capture to client, for 99% of frames"),
        "kbps_mean": ("{} kbps", "on the air in the busiest room"),
        "recovery_s": ("{} s", "to recover from the worst fault"),
        "saved_share": ("{}", "of frames saved"),
    }
    known = [key for key in wanted if report[key] is not None]
    return [(wanted[key][0].format(shown(key, report[key])), wanted[key][1]) for key in known[:5]]


def verdict(report: Figures) -> str:
    if broken := len({name.partition("_")[0] for name in report["broken"]}):
        return f"{broken} of the five promises {'was' if broken == 1 else 'were'} broken."
    return "All five promises were kept." if report["frames"] else "No frame arrived, so no promise was tested."


def summary(report: Figures) -> str:
    lines = [f"BROKEN {name} x{count}: {MEANINGS[name]}" for name, count in report["broken"].items()]
    lines.insert(0, verdict(report))
    for title, keys in SECTIONS.items():
        if known := [f"{key} {shown(key, report[key])}" for key in keys if report[key] is not None]:
            lines.append(f"{title:>11}  " + "  ".join(known))
    for name, room in report["rooms"].items():
        gains = " ".join(shown("gain_db", talker["gain_db"]) for talker in room["talkers"])
        broken = sum(room["broken"].values())
        lines.append(f"{name:>11}  {room['streams']} streams, {broken} broken" + (gains and f", gains {gains}"))
    return "\n".join(lines)
