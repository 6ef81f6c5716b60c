"""Holds a venue's record against the promises, and counts enough to show that the checks had work to do."""

from audit.record import Breach
from audit.venue.changes import check_changes
from audit.venue.evidence import Evidence
from audit.venue.frames import check_frames, dating_errors, digests
from audit.venue.lines import check_erasure, check_lines, check_upgrade, stored, turns


def judge(evidence: Evidence) -> tuple[dict[str, list[str]], dict[str, int]]:
    """The cases of each kind of breach, and the counts."""
    checks = check_changes, check_frames, check_lines, check_erasure, check_upgrade
    found = [breach for check in checks for breach in check(evidence)]
    found += [Breach("crashed", str(it)) for it in evidence.of("site", "exited")]
    commands = evidence.of("site", "verify") + evidence.of("site", "upgrade")
    found += [Breach("command_failed", it["said"]) for it in commands if it["status"]]
    found += [Breach("phone_let_in", it["url"]) for it in evidence.of("staff", "phone_asked") if it["status"] != 401]
    closed, erased = (evidence.of("staff", "stock", when=it)[0] for it in ("closed", "erased"))
    counts = {
        "saved": len(digests(evidence.of("library", "saved"))),
        "seconds_dated": len([*dating_errors(evidence)]),
        "turns": len(turns(closed["frames"])),
        "lines": len(stored(closed)),
        "changes": len(evidence.of("staff", "write", ok=True)),
        "reads": len(evidence.of("staff", "read")),
    }
    found += [Breach("nothing_checked", name) for name, count in counts.items() if not count]
    counts["frames_after_erasure"] = len(erased["frames"])
    counts["frames_upgraded"] = sum(len(it["frames"]) for it in evidence.of("staff", "stock", when="old"))
    counts["faults"] = len(evidence.of("site", "fault"))
    breaches: dict[str, list[str]] = {}
    for kind, detail in dict.fromkeys(found):
        breaches.setdefault(kind, []).append(detail)
    return breaches, counts
