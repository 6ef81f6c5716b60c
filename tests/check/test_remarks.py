"""`micmesh check` looks for every remark, and every turn's first words, by their sound."""

from pathlib import Path

import pytest

from micmesh.archive.copy import read_pages, write_copy
from micmesh.archive.history import Page
from micmesh.archive.segment import TrackFrame
from micmesh.common import RATE_HZ
from micmesh.dsp import codec
from micmesh.lab.check.report import check_run
from tests.check.made_up import STARTED_AT, MadeUpRun
from tests.check.test_figures import cleaned, room

pytestmark = pytest.mark.virtual


@pytest.mark.slow
@pytest.mark.parametrize(("harm", "counts"), [("none", (0, 0)), ("silent", (1, 0)), ("inactive", (0, 1))])
def test_a_turn_that_no_stream_has_or_that_the_gate_mutes_is_counted(tmp_path: Path, harm: str, counts) -> None:
    frames, turn = cleaned(0), next(it for it in room().turns if it.talker == 0 and it.stop - it.start > 8000)
    others = cleaned(1)
    for draft in (it for it in frames + others if turn.start // 1024 - 6 <= it.seq <= turn.start // 1024 + 26):
        draft.waveform, draft.labels["active"] = draft.waveform * (harm != "silent"), float(harm != "inactive")
    report = MadeUpRun(room(), frames + others).report(tmp_path)
    assert (report["remarks_missing"], report["remarks_muted"]) == counts and report["remarks"] > 2


@pytest.mark.slow
@pytest.mark.parametrize(("track", "unrecorded"), [("none", 1), ("of another time", 1), ("whole", 0)])
def test_it_is_unrecorded_unless_the_room_track_has_its_sound(tmp_path: Path, track: str, unrecorded: int) -> None:
    frames, turn = (
        cleaned(0) + cleaned(1),
        next(it for it in room().turns if it.talker == 0 and it.stop - it.start > 8000),
    )
    for draft in frames:
        draft.waveform = draft.waveform * (not turn.start // 1024 - 6 <= draft.seq <= turn.start // 1024 + 26)
    node, late = int(room().mic_snr_db[0].argmax()), 10 * RATE_HZ * (track == "of another time")
    stored = tuple(
        TrackFrame(
            "", STARTED_AT + at / RATE_HZ, node, codec.encode(room().mic(node, at + late, at + late + 1024), 1e-4)
        )
        for at in range(0, turn.stop + RATE_HZ, 1024)
        if track != "none"
    )
    MadeUpRun(room(), frames).report(tmp_path)
    pages = [*read_pages(tmp_path / "archive", "aspen"), Page(0, (), track=stored)]
    write_copy(tmp_path / "archive", "aspen", pages)
    report = check_run(tmp_path, html=False)
    assert (report["remarks_missing"], report["remarks_unrecorded"]) == (1, unrecorded)
