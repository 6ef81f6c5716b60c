"""Checks every room of a run, side by side, and writes the report."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from threadpoolctl import threadpool_limits

from micmesh.lab.check.clips import worst_clips
from micmesh.lab.check.figures import Figures, cost_figures, figures, talker_figures
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.operations import read_usage
from micmesh.lab.check.page import Exhibits, exhibits, page
from micmesh.lab.check.room import Evidence, Outcome, gather, judge, write_frames
from micmesh.lab.check.run import Run
from micmesh.lab.scenario import Room


# `words` adds word errors, and is off since it takes 2.5 times as long. Turn it on after a change to the sound or the
# captions. See journal/checker.md.
def check_run(folder: Path, *, words: bool = False, html: bool = True, jobs: int = 1) -> Figures:
    """Writes report.json, report.html and detail/ into the run's folder, and returns the report."""
    run = Run.load(folder)
    rooms = run.scenario.rooms
    (folder / "detail").mkdir(exist_ok=True)
    check = partial(_check_room, run, words=words, html=html)
    if min(jobs, len(rooms)) > 1:
        with ProcessPoolExecutor(min(jobs, len(rooms)), multiprocessing.get_context("spawn")) as pool:
            checked = list(pool.map(check, rooms))
    else:
        checked = list(map(check, rooms))

    outcomes = [outcome for outcome, _ in checked]
    report: Figures = _rounded(_report(run, outcomes))
    (folder / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    cases = [{"room": outcome.name, **case} for outcome in outcomes for case in outcome.findings.cases]
    (folder / "detail" / "broken.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(cases))
    if shown := {outcome.name: shows for outcome, shows in checked if shows}:
        (folder / "report.html").write_text(page(run, report, shown), encoding="utf-8")
    return report


def _check_room(run: Run, room: Room, *, words: bool, html: bool) -> tuple[Outcome, Exhibits | None]:
    with threadpool_limits(1):
        findings = Findings()
        evidence = gather(run, room, findings)
        write_frames(evidence, run.folder / "detail" / f"{room.name}.csv")
        outcome = judge(evidence, findings)
        if words and evidence.truth.scene is not None:
            from micmesh.lab.check.words import word_errors

            outcome.words = word_errors(evidence, evidence.truth.scene)
        if not html:
            return outcome, None
        shows = exhibits(evidence, outcome)
        _write_exhibits(evidence, outcome, shows)
        return outcome, shows


def _write_exhibits(evidence: Evidence, outcome: Outcome, shows: Exhibits) -> None:
    """The timeline and the worst moments, as files in detail/."""
    contents: dict[str, bytes | None] = {"timeline.webp": shows.timeline}
    for talker, clip in worst_clips(evidence, outcome.talkers).items():
        contents |= {f"worst-{talker}-mic.mp3": clip.before, f"worst-{talker}-stream.mp3": clip.after}
    for name, content in contents.items():
        if content is not None:
            (evidence.run.folder / "detail" / f"{outcome.name}-{name}").write_bytes(content)


def _report(run: Run, outcomes: list[Outcome]) -> Figures:
    usage = read_usage(run)

    def pooled(some: list[Outcome]) -> Figures:
        costs = cost_figures(usage, [outcome.name for outcome in some], len(outcomes))
        return figures(some, run.scenario.duration_s) | costs

    rooms = {
        outcome.name: pooled([outcome])
        | {
            "talkers": [talker_figures(talker) for talker in outcome.talkers],
            "recoveries": [
                {"at_s": fault.at_s, "do": fault.do, "target": fault.target, "recovery_s": seconds} | toll._asdict()
                for fault, seconds, toll in zip(
                    run.faults_in(outcome.name), outcome.recoveries_s, outcome.tolls, strict=True
                )
            ],
        }
        for outcome in outcomes
    }
    return pooled(outcomes) | {"rooms": rooms}


def _rounded(value: Any) -> Any:
    """Eight significant digits, because a share that is not quite 1 must not read as 1."""
    if isinstance(value, dict):
        return {key: _rounded(item) for key, item in value.items()}
    if isinstance(value, list):
        return [_rounded(item) for item in value]
    return float(f"{value:.8g}") if isinstance(value, float) else value
