"""report.html: the verdict first, then the figures, then each room, worst first. It needs no other file."""

import json
from dataclasses import dataclass
from html import escape

from micmesh.lab.check import plots
from micmesh.lab.check.clips import Clip, clip
from micmesh.lab.check.figures import Figures
from micmesh.lab.check.findings import MEANINGS
from micmesh.lab.check.markup import head, inline, player, table
from micmesh.lab.check.room import Evidence, Outcome
from micmesh.lab.check.run import Run
from micmesh.lab.check.summary import SECTIONS, headlines, shown, verdict

_ROOMS_WITH_AUDIO = 3
_CASES_SHOWN = 6
_PROMISES = {
    "labels": ("Labels", "Every frame says where it came from, and a node has one group an epoch."),
    "saved": ("Saved", "A saved frame was on two disks, is in the archive, and never changed."),
    "order": ("Order", "Streams have no gaps, and a late frame is one microphone, marked degraded."),
    "never": ("Never worse", "No frame is over 1 dB below its best contributing microphone."),
}


@dataclass(frozen=True)
class Exhibits:
    timeline: bytes
    map: bytes | None
    convergence: bytes | None
    clips: list[Clip | None]  # by talker
    cases: list[dict[str, object]]


def exhibits(evidence: Evidence, outcome: Outcome) -> Exhibits:
    scene = evidence.truth.scene
    return Exhibits(
        timeline=plots.timeline(evidence, outcome),
        map=None if scene is None else plots.room_map(evidence, scene),
        convergence=None if scene is None else plots.convergence(evidence),
        clips=[clip(evidence, talker.number) for talker in outcome.talkers],
        cases=outcome.findings.cases[:_CASES_SHOWN],
    )


def page(run: Run, report: Figures, rooms: dict[str, Exhibits]) -> str:
    def trouble(name: str) -> tuple[int, float]:
        room = report["rooms"][name]
        return -sum(room["broken"].values()), room["gain_db"] or 0.0

    scenario, name = run.scenario, escape(run.folder.resolve().name)
    about = (
        f"{name}: {_counted(len(rooms), 'room')}, {sum(room.nodes for room in scenario.rooms):,} nodes, "
        f"{scenario.duration_s:g} s {'on virtual time' if run.virtual else 'as real processes'}, "
        f"{_counted(len(run.faults), 'fault')}, seed {scenario.seed}"
    )
    ranked = sorted(rooms, key=trouble)
    players = {
        room: _side_by_side(report["rooms"][room]["talkers"], rooms[room].clips) for room in ranked[:_ROOMS_WITH_AUDIO]
    }
    lead = players.pop(ranked[0]) if len(ranked) == 1 else ""
    sections = (
        _room(room, report["rooms"][room], rooms[room], players.get(room, ""), room == ranked[0]) for room in ranked
    )
    return f"""{head(name)}<main>
<h1 class="{"bad" if report["broken"] or not report["frames"] else "good"}">{verdict(report)}</h1>
<p class="soft">{about}</p>
{lead}
<div class="tiles">{"".join(f"<div><b>{value}</b>{text}</div>" for value, text in headlines(report))}</div>
<h2>The promises</h2><div class="tiles">{"".join(_promise(prefix, report["broken"]) for prefix in _PROMISES)}</div>
<h2>Rooms</h2>{"".join(sections)}
<h2>All figures</h2><div class="figures">{"".join(_section(title, report) for title in SECTIONS)}</div>
</main></html>
"""


def _counted(count: int, noun: str) -> str:
    return f"{count} {noun}{'s' * (count != 1)}"


def _promise(prefix: str, broken: dict[str, int]) -> str:
    title, text = _PROMISES[prefix]
    breaks = [
        f'<p><span class="bad">{count:,} &times;</span> {escape(MEANINGS[name])}</p>'
        for name, count in broken.items()
        if name.startswith(prefix)
    ]
    state = "broken" if breaks else "kept"
    return f'<div class="{state}"><h3>{title}: {state}</h3>{"".join(breaks) or text}</div>'


def _section(title: str, report: Figures) -> str:
    rows = [
        (f'<span title="{key}">{words}</span>', shown(key, report[key]))
        for key, words in SECTIONS[title].items()
        if report[key] is not None
    ]
    return f"<section><h3>{title}</h3>{table(rows)}</section>" if rows else ""


def _room(name: str, room: Figures, shows: Exhibits, players: str, is_open: bool) -> str:
    broken = sum(room["broken"].values())
    state = f'<span class="bad">{broken:,} broken</span>' if broken else '<span class="good">promises kept</span>'
    keys = {"gain_db": "gain {} dB", "delay_p99_ms": "delay {} ms", "degraded_share": "{} degraded"}
    brief = [state, *(text.format(shown(key, room[key])) for key, text in keys.items() if room[key] is not None)]
    parts = [f"<summary><b>{escape(name)}</b> {' &middot; '.join(brief)}</summary>"]
    if shows.map is not None:
        parts.append(
            f'<div class="pair"><figure><img alt="Map of the room" src="{inline("image/webp", shows.map)}">'
            "<figcaption>Talkers are numbered, and dots are nodes. Lines join a talker to its last group. "
            "The nodes know none of these positions.</figcaption></figure>"
            f"<div>{_talkers(room['talkers'])}</div></div>{players}"
        )
    parts.append(f'<img alt="Frames, epochs, delay and air over time" src="{inline("image/webp", shows.timeline)}">')
    if shows.convergence is not None:
        parts.append(
            f'<figure><img alt="Convergence" src="{inline("image/webp", shows.convergence)}"><figcaption>Convergence, '
            "as medians and quartiles. The gain is measured against the truth. Members that filter their signals "
            "report how far their band gains are from what the heads ask for. Nodes that fuse microphones report how "
            "far their taps are from DANSE's solution, as a share of their size.</figcaption></figure>"
        )
    if faults := room["recoveries"]:
        rows = [
            (f"{f['do']} {f['target']}", f"{f['at_s']:.1f}", shown("", f["recovery_s"]), f["late"], f["degraded"])
            for f in faults[:200]
        ]
        each = table(rows, ("fault", "at, s", "recovery, s", "late frames", "degraded frames"))
        parts.append(f'<details><summary>Each fault</summary><div class="figures">{each}</div></details>')
    if shows.cases:
        cases = escape("\n".join(json.dumps(case) for case in shows.cases))
        parts.append(f'<p class="soft">The first of detail/broken.jsonl:</p><pre tabindex="0">{cases}</pre>')
    return f"<details{' open' * is_open}>{''.join(parts)}</details>"


def _talkers(talkers: list[Figures]) -> str:
    keys = {"turns_s": "talked, s", "best_mic_snr_db": "best mic, dB", "snr_db": "stream, dB", "gain_db": "gain, dB"}
    rows = [[talker["talker"], *(shown(key, talker[key]) for key in keys)] for talker in talkers]
    return table(rows, ("talker", *keys.values()))


def _side_by_side(talkers: list[Figures], clips: list[Clip | None]) -> str:
    pairs = "".join(
        f"<div><p><b>Talker {talker['talker']}</b> gains {shown('gain_db', talker['gain_db'])} dB</p>"
        f"<figure><figcaption>The best microphone</figcaption>{player(pair.before)}</figure>"
        f"<figure><figcaption>Our stream</figcaption>{player(pair.after)}</figure></div>"
        for talker, pair in zip(talkers, clips, strict=True)
        if pair
    )
    note = '<p class="soft">Each clip is the turn, in that talker\'s second half, that others talk over most.</p>'
    return pairs and f'<div class="clips">{pairs}</div>{note}'
