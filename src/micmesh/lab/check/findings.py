"""Broken promises: how many of each kind, and the particulars of the first few thousand."""

from collections import Counter
from dataclasses import dataclass, field

MEANINGS = {
    "labels_missing": "an event lacks a label, or has an impossible one, such as a node that the room does not have",
    "labels_reference": "a frame's reference is not among its nodes",
    "labels_single_node": "a frame that names one node is neither that node's signal nor silence",
    "labels_epoch_down": "an epoch went down",
    "labels_two_groups": "a node was in two groups in one epoch",
    "saved_not_synced": "a frame was called saved before two different nodes had synced it",
    "saved_content": "a frame's audio and labels do not give its digest",
    "saved_changed": "a frame has two contents: live, saved or in the archive",
    "saved_not_archived": "the archive lacks a saved frame",
    "saved_live_not_archived": "the archive lacks a live frame, and no fault excuses that",
    "saved_moment_missing": "faults took a live frame, and the archive has its moment in no linked stream",
    "saved_never_said": "the archive has a live frame that never had its saved",
    "saved_late": "a live frame had no saved until over 10 s after the run's sound had ended",
    "order_gap": "a stream skipped a seq, or a takeover left a gap",
    "order_unfinished": "a stream has no end and no successor, and stops short of the run's last 2 s",
    "order_repeat": "a stream repeated a seq or went on after its end, or a takeover repeated over 1 s",
    "order_takeover": "a takeover had no fault to cause it, changed the talker, or did not close the earlier stream",
    "order_jump": "a stream's audio is not continuous in time",
    "order_late": "a frame emitted over 250 ms after its capture is not marked degraded",
    "order_unmarked": "a frame that arrived over 350 ms after its capture is marked neither degraded nor late",
    "order_emitted_at": "a frame's emitted_at cannot be squared with when it arrived",
    "order_degraded": "a degraded frame is not the recording of one node",
    "order_lost": "a lost frame is not empty, or a living node had recorded that moment",
    "never_worse": "a frame's SNR is more than 1 dB below that of its best contributing microphone",
    "talkers_missing": "under three quarters of a room's talkers got a stream, and at least two did not",
}
_MOST_CASES = 5000  # of each kind


@dataclass
class Findings:
    counts: Counter[str] = field(default_factory=Counter)
    cases: list[dict[str, object]] = field(default_factory=list)

    def add(self, name: str, **particulars: object) -> None:
        self.counts[name] += 1
        if self.counts[name] <= _MOST_CASES:
            self.cases.append({"broken": name, **particulars})
