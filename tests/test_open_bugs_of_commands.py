"""Open bugs of commands and their manual. Each has a page in journal/bugs."""

import argparse
import json
import re
import shlex
import time
from pathlib import Path

import jwt
import pytest

from benchmarks.time_spent import frames
from micmesh.commands import host
from micmesh.commands.cli import main
from tests.documents import ROOT
from tests.open_bugs import BugError, demand


@pytest.mark.xfail(strict=True, raises=BugError, reason="US4: an owner's token lasts 12 hours, and no link outlives it")
def test_the_manuals_owner_can_give_a_link_for_30_days(monkeypatch, capsys) -> None:
    monkeypatch.setenv("MICMESH_TOKEN", "a secret that is long enough for a venue")
    command = re.search(r"`micmesh (token owner [^`]*)`", (ROOT / "docs/manual/venue.md").read_text())[1]
    assert main(shlex.split(command)) == 0
    claims = jwt.decode(capsys.readouterr().out.strip(), options={"verify_signature": False})
    demand(claims["exp"] > time.time() + 30 * 86_400)


@pytest.mark.xfail(strict=True, raises=BugError, reason="WD30: a host does not pass that option on")
def test_a_host_takes_the_caution_that_the_known_issues_advise() -> None:
    host.add_arguments(parser := argparse.ArgumentParser())
    demand("--caution" in parser.format_help())


@pytest.mark.xfail(strict=True, raises=BugError, reason="VE7: it leaves out every stream's first frames")
def test_the_table_of_a_runs_frames_counts_a_takeovers_late_ones(tmp_path: Path, capsys) -> None:
    def frame(stream: str, seq: int, at: float, age_s: float) -> dict:
        times = {"captured_at": at, "emitted_at": at + age_s, "received_at": at + age_s}
        return {"type": "frame", "room": "a", "stream": stream, "seq": seq, **times}

    events = [frame("1-1", seq, 0.064 * seq, 0.2) for seq in range(100)]
    events += [{"type": "same_talker", "room": "a", "stream": "1-2", "as": "1-1", "takeover": True, "received_at": 7}]
    events += [frame("1-2", seq, 6.4 + 0.064 * seq, 0.5 if seq < 5 else 0.2) for seq in range(100)]
    events += [event | {"type": "saved"} for event in events if event["type"] == "frame"]
    (tmp_path / "events.jsonl").write_text("\n".join(map(json.dumps, events)))
    (tmp_path / "run.json").write_text(json.dumps({"started_at": 0, "scenario": {"duration_s": 13}, "faults": []}))
    frames.main(tmp_path)
    late = re.search(r"\| all \| \d+ \| \S+ \| (\S+)%", capsys.readouterr().out)[1]
    demand(float(late) > 0)
