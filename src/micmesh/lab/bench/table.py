"""Results as a Markdown table: a row for each contender, and a column of gain and of word errors for each scenario."""

from collections import Counter
from collections.abc import Iterable, Sequence
from statistics import mean

from micmesh.lab.bench.trial import CONTENDERS, Result

_NOTES = """\
Gain is `gain_db`, over each talker's best microphone. Baselines get lossless, synchronous audio, and are told each
talker's best microphones; for word errors, the truth also mutes them outside their talker's turns. Their delay is the
method's alone, and their air is 16-bit audio with no headers. micmesh is told nothing; its delay is the 99th percentile
from capture to client, and its air and cores are those of the whole room, saving included."""
_VIRTUAL_NOTE = (
    "It ran on virtual time, where computing takes no time and cores include the simulated clocks and radio."
)


def table(results: Sequence[Result]) -> str:
    """A contender that lacks one of a scenario's rooms gets no figure for it, so a column compares like with like."""
    rooms = {stage: {(r.room, r.seed) for r in results if r.stage == stage} for stage in (r.stage for r in results)}
    worded = any(result.wer is not None for result in results)
    header = ["", *(f"gain, {stage} (dB)" for stage in rooms), *(f"word errors, {stage}" for stage in rooms if worded)]
    rows = [[*header, "delay (ms)", "air (kbps)", "cores"]]
    rows.append(["---", *["---:"] * (len(rows[0]) - 1)])
    notes = [_NOTES, *([_VIRTUAL_NOTE] if any(result.virtual for result in results) else [])]
    for contender in CONTENDERS:
        if not (own := [result for result in results if result.contender == contender]):
            continue
        by_stage = [[result for result in own if result.stage == stage] for stage in rooms]
        by_stage = [
            some if len(some) == len(every) else [] for some, every in zip(by_stage, rooms.values(), strict=True)
        ]
        rows.append(
            [
                contender,
                *(_mean((result.gain_db for result in some), "z.1f") for some in by_stage),
                *(_mean((result.wer for result in some), ".0%") for some in by_stage if worded),
                _mean((result.delay_ms for result in own), ".0f", "offline" if own[0].broken is None else "-"),
                _mean((result.kbps for result in own), ",.0f"),
                _mean((result.cores for result in own), ".2f"),
            ]
        )
        if broken := sum((Counter(result.broken) for result in own), Counter[str]()):
            notes.append(f"Broken by {contender}: {', '.join(f'{name} {count}' for name, count in broken.items())}.")
    notes.append(f"Rooms: {', '.join(f'{len(some)} of {stage}' for stage, some in rooms.items())}.")
    return "\n".join([*(f"| {' | '.join(row)} |" for row in rows), "", *notes])


def _mean(values: Iterable[float | None], style: str, otherwise: str = "-") -> str:
    known = [value for value in values if value is not None]
    return format(mean(known), style) if known else otherwise
