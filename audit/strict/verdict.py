"""Holds one room's evidence against every strict check."""

from collections import defaultdict

from audit.record import Breach
from audit.strict import joins, labels, lateness, readers, refusals, saving, speech
from audit.strict.evidence import Evidence

_CHECKS = (
    *(labels.check_labels, labels.check_epochs, labels.check_groups, labels.check_booted_leaders),
    *(labels.check_contents, saving.check_saved_is_true, saving.check_saved_order, saving.check_all_is_saved),
    *(readers.check_order, readers.check_resuming, readers.check_stitched, readers.check_clear, joins.check_joins),
    *(lateness.check_marks, lateness.check_withholding, lateness.check_recovery, refusals.check_refusals),
    speech.check_doubts,
)
_BY_THE_TRUTH = (
    *(speech.check_privacy, speech.check_speech_is_kept, speech.check_fallbacks),
    *(speech.check_links, speech.check_streams),
)


def judge(room: Evidence) -> dict[str, list[str]]:
    """The cases of each kind of breach."""
    breaches = [Breach("crashed", str(crash)) for crash in room.crashes]
    breaches += [breach for check in _CHECKS for breach in check(room)]
    breaches += [breach for check in _BY_THE_TRUTH if room.voices for breach in check(room, room.voices)]
    cases = defaultdict(list)
    for kind, case in breaches:
        cases[kind].append(case)
    return dict(cases)
