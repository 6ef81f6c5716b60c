"""The report's pictures of a room: a map, a timeline, and convergence. Their size does not grow with the run."""

import io
from collections.abc import Sequence

import numpy as np
from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.colors import ListedColormap
from matplotlib.figure import Figure
from matplotlib.patches import Ellipse, Patch, Rectangle

from micmesh.common import RATE_HZ, Floats
from micmesh.lab.check.operations import AIR_STEP_S, fusion_residuals
from micmesh.lab.check.room import Evidence, Outcome, speech_frames
from micmesh.lab.check.sound import DEADLINE_S, Sound
from micmesh.lab.check.talkers import learning_curve_db
from micmesh.lab.scene import Scene

_COLUMNS = 900
_LEARNING_STEP_S, _LEARNING_STEPS, _UPDATES = 2.0, 20, 40
_INK, _GREY, _FAULT = "#1f2933", "#9aa5b1", "#7b1fa2"
# A column of a lane shows the last of these that any of its frames was.
_STATES = {
    "muted": "#e4e7eb",
    "open out of turn": "#c9b8a3",
    "one microphone": "#9cc7ee",
    "filtered": "#1f6fb5",
    "degraded or late": "#f0a020",
    "promise broken": "#d11a2a",
}


def _colour(talker: int | None) -> tuple[float, float, float, float] | str:
    return _INK if talker is None else colormaps["tab10"]([0, 1, 2, 3, 4, 5, 6, 9, 8][talker % 9])


def _webp(figure: Figure) -> bytes:
    picture = io.BytesIO()
    figure.savefig(picture, format="webp", dpi=130, pil_kwargs={"quality": 80})
    return picture.getvalue()


def room_map(evidence: Evidence, scene: Scene) -> bytes:
    """The true positions, with the last groups that the room had."""
    width_m, depth_m, _ = scene.room.size_m
    figure = Figure((5, min(6, 0.4 + 4.6 * depth_m / width_m)), layout="constrained")
    axes = figure.add_subplot(aspect="equal", xlim=(0, width_m), ylim=(0, depth_m))
    axes.tick_params(labelsize=7, colors=_GREY)
    axes.spines[:].set_color(_GREY)
    axes.set_xlabel("metres", size=7, color=_GREY, labelpad=0)
    for table in scene.layout.tables:
        (x, y), (across, along) = table.centre_m, table.size_m
        corner = (x - across / 2, y - along / 2)
        shape = Ellipse((x, y), across, along) if table.round else Rectangle(corner, across, along)
        axes.add_patch(shape).set_color("#f0ebe3")
    nodes = np.array(scene.layout.nodes_m)[:, :2]
    axes.scatter(nodes[:, 0], nodes[:, 1], 7, _GREY, zorder=2)
    times_s = np.linspace(0, evidence.truth.duration_s, 100)
    routes = [scene.mouth_m(talker, times_s)[:, :2] for talker in range(scene.room.talkers)]
    for talker, route in enumerate(routes):
        axes.plot(*route.T, ":", color=_colour(talker), linewidth=1)
        disc = {"boxstyle": "circle,pad=0.2", "color": _colour(talker)}
        axes.annotate(str(talker), route[-1], color="white", size=8, ha="center", va="center", bbox=disc)
    talkers = {sound.stream.id: sound.talker for sound in evidence.sounds}
    groupings = [g for g in evidence.history.groupings if g.groups and g.received_s < evidence.truth.duration_s]
    for stream, members in groupings[-1].groups.items() if groupings else ():
        owner = talkers.get(stream)
        for place in (nodes[node] for node in members if 0 <= node < len(nodes)):
            axes.scatter(place[0], place[1], 22, color=_colour(owner), zorder=3)
            if owner is not None:
                axes.plot(*np.stack([place, routes[owner][-1]]).T, color=_colour(owner), linewidth=0.8)
    return _webp(figure)


def timeline(evidence: Evidence, outcome: Outcome) -> bytes:
    duration_s, truth = evidence.truth.duration_s, evidence.truth
    strays = [sound for sound in evidence.sounds if sound.talker is None][:12]
    lanes = {f"talker {t}": [s for s in evidence.sounds if s.talker == t] for t in range(len(truth.turns))}
    lanes |= {f"{'ghost' if truth.scene else 'stream'} {index}": [sound] for index, sound in enumerate(strays)}
    heights = [0.27 * max(2, len(lanes)), 0.25, 1.1, 1.1]
    figure = Figure((11, sum(heights) + 1.1), layout="constrained")
    frames, epochs, delay, air = every = figure.subplots(4, sharex=True, height_ratios=heights)
    _draw_lanes(frames, lanes, evidence, outcome)
    firsts_s = {grouping.epoch: grouping.received_s for grouping in reversed(evidence.history.groupings)}
    epochs.vlines(list(firsts_s.values()), 0, 1, _INK, linewidth=0.8)
    epochs.set_yticks([0.5], ["epochs"])
    _draw_delay(delay, evidence)
    _draw_air(air, outcome.airtime.kbps, evidence.run.scenario.radio.kbps)
    for axes in every:
        for fault in evidence.run.faults_in(outcome.name):
            axes.axvspan(fault.at_s, min(fault.until_s, duration_s), color=_FAULT, alpha=0.06, linewidth=0)
            axes.axvline(fault.at_s, color=_FAULT, linewidth=0.6)
        _tidy(axes)
    air.set_xlim(0, duration_s)
    air.set_xlabel("seconds", size=8)
    keys = [Patch(color=colour, label=name) for name, colour in {"turn": _INK, **_STATES, "fault": _FAULT}.items()]
    figure.legend(handles=keys, loc="outside upper center", ncols=len(keys), frameon=False, fontsize=8)
    return _webp(figure)


def convergence(evidence: Evidence) -> bytes:
    """How the streams' true gain grows as their talkers are heard, and how the nodes' DANSE filters settle."""
    residuals = fusion_residuals(evidence.run, evidence.truth.room.name)
    figure = Figure((11, 2.3), layout="constrained")
    band_distances_db = residuals.pop("bands", {})
    gain, *others = every = figure.subplots(1, 1 + bool(band_distances_db) + bool(residuals), squeeze=False)[0]
    gains_db: dict[float, list[float]] = {}
    for talker, best_mic in enumerate(evidence.best_mics):
        its = [sound for sound in evidence.sounds if sound.talker == talker]
        curve_db = learning_curve_db(its, best_mic, evidence.truth, talker, _LEARNING_STEP_S)[:_LEARNING_STEPS]
        for step, gain_db in enumerate(curve_db.tolist()):
            gains_db.setdefault((step + 0.5) * _LEARNING_STEP_S, []).append(gain_db)
    _draw_quartiles(gain, sorted(gains_db.items()), "over the talkers")
    gain.axhline(0, color=_GREY, linewidth=0.8)
    gain.set(xlabel="seconds that the talker has spoken", ylabel="gain, dB")
    if band_distances_db:
        axes = others.pop(0)
        _draw_quartiles(axes, sorted(band_distances_db.items())[:_UPDATES], "a member's band gains")
        axes.set(xlabel="updates, one a second", ylabel="distance from its solution, dB", ylim=(0, None))
        axes.locator_params("x", integer=True)
    for axes in others:
        for within, by_update in sorted(residuals.items()):
            _draw_quartiles(axes, sorted(by_update.items())[:_UPDATES], f"fusing a {within}'s microphones")
        axes.set(xlabel="updates of DANSE", ylabel="distance from its solution", ylim=(0, None))
        axes.locator_params("x", integer=True)
    for axes in every:
        axes.legend(frameon=False, fontsize=8)
        axes.xaxis.label.set_size(8)
        axes.yaxis.label.set_size(8)
        _tidy(axes)
    return _webp(figure)


def _draw_quartiles(axes: Axes, points: Sequence[tuple[float, list[float]]], label: str) -> None:
    places = [place for place, _ in points]
    low, middle, high = np.array([np.percentile(values, [25, 50, 75]) for _, values in points]).reshape(-1, 3).T
    (line,) = axes.plot(places, middle, ".-", label=label)
    axes.fill_between(places, low, high, color=line.get_color(), alpha=0.15, linewidth=0)


def _tidy(axes: Axes) -> None:
    axes.tick_params(labelsize=8, color=_GREY)
    axes.spines[["top", "right"]].set_visible(False)
    axes.spines[["left", "bottom"]].set_color(_GREY)


def _columns(times_s: Floats, duration_s: float) -> np.ndarray:
    return np.clip(times_s / duration_s * _COLUMNS, 0, _COLUMNS - 1).astype(int)


def _draw_lanes(axes: Axes, lanes: dict[str, list[Sound]], evidence: Evidence, outcome: Outcome) -> None:
    duration_s = evidence.truth.duration_s
    for lane, sounds in enumerate(lanes.values()):
        states = np.full(_COLUMNS, -1)
        for sound in sounds:
            stream, speech = sound.stream, speech_frames(sound, evidence.truth) | (sound.talker is None)
            broken = [case.get("seq", -1) for case in outcome.findings.cases if case.get("stream") == stream.id]
            state = np.where(speech, np.where(stream.single, 2, 3), 1) * ~sound.silent
            state[stream.frames["degraded"] | (sound.delays_s > DEADLINE_S)] = 4
            state[np.isin(stream.frames["seq"], np.array(broken))] = 5
            for through in np.linspace(0, 1, 8, endpoint=False):
                times_s = sound.timing.starts_s + through * stream.frames["samples"] / RATE_HZ
                np.maximum.at(states, _columns(times_s, duration_s), state)
        axes.imshow(
            np.ma.masked_less(states, 0)[None],
            ListedColormap(list(_STATES.values())),
            aspect="auto",
            interpolation="nearest",
            vmin=0,
            vmax=len(_STATES) - 1,
            extent=(0, duration_s, lane + 0.35, lane - 0.2),
        )
    for talker, turns in enumerate(evidence.truth.turns):
        starts_s, stops_s = turns.T / RATE_HZ
        axes.hlines(np.full(len(turns), talker - 0.32), starts_s, stops_s, _INK, linewidth=1.6)
    axes.set_yticks(range(len(lanes)), list(lanes))
    axes.set_ylim(max(1, len(lanes)) - 0.5, -0.5)


def _draw_delay(axes: Axes, evidence: Evidence) -> None:
    duration_s = evidence.truth.duration_s
    least, most = np.full((2, _COLUMNS), np.nan)
    for sound in evidence.sounds:
        columns = _columns(sound.timing.starts_s, duration_s)
        np.fmin.at(least, columns, 1000 * sound.delays_s)
        np.fmax.at(most, columns, 1000 * sound.delays_s)
    top_ms = 400
    times_s = (np.arange(_COLUMNS) + 0.5) * duration_s / _COLUMNS
    axes.vlines(times_s, np.minimum(least, top_ms - 8) - 1, most + 1, _STATES["filtered"], linewidth=1)
    axes.axhline(1000 * DEADLINE_S, color=_STATES["promise broken"], linewidth=0.8, linestyle="--")
    axes.set_ylim(100, top_ms)
    axes.set_ylabel("delay, ms", size=8)


def _draw_air(axes: Axes, kbps: Floats, capacity_kbps: float) -> None:
    each = max(round(1 / AIR_STEP_S), len(kbps) // _COLUMNS)
    means = kbps[: len(kbps) // each * each].reshape(-1, each).mean(axis=1)
    if len(means):
        axes.stairs(means, np.arange(len(means) + 1) * each * AIR_STEP_S, fill=True, color=_STATES["one microphone"])
    axes.axhline(capacity_kbps, color=_STATES["promise broken"], linewidth=0.8, linestyle="--")
    axes.set_ylim(0, 1.15 * max(capacity_kbps, means.max(initial=0)))
    axes.set_ylabel("air, kbps", size=8)
