"""`micmesh check` looks for every remark, and every turn's first words, by their sound."""

from pathlib import Path

import pytest

from tests.check.made_up import MadeUpRun
from tests.check.test_figures import cleaned, room


@pytest.mark.slow
@pytest.mark.parametrize(("harm", "counts"), [("none", (0, 0)), ("silent", (1, 0)), ("inactive", (0, 1))])
def test_a_turn_that_no_stream_has_or_that_the_gate_mutes_is_counted(tmp_path: Path, harm: str, counts) -> None:
    frames, turn = cleaned(0), next(it for it in room().turns if it.talker == 0 and it.stop - it.start > 8000)
    others = cleaned(1)
    for draft in (it for it in frames + others if turn.start // 1024 - 6 <= it.seq <= turn.start // 1024 + 26):
        draft.waveform, draft.labels["active"] = draft.waveform * (harm != "silent"), float(harm != "inactive")
    report = MadeUpRun(room(), frames + others).report(tmp_path)
    assert (report["remarks_missing"], report["remarks_muted"]) == counts and report["remarks"] > 2
