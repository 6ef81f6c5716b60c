"""Turns each view into what the guard's net is told of each stream: of its own place, and of its likeliest rivals.

This only remembers and scales. What any of it means is learned. Every feature lies within about 4 of zero.
"""

from collections.abc import Hashable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.guard.timbre import FIRST_COLOUR, PERIODICITY, PITCH, TIMBRE_FIELDS
from micmesh.dsp.guard.view import Field, Place, View
from micmesh.dsp.identity.guesses import PAIR_FIELDS, Guesses
from micmesh.dsp.mwf.estimate import UNJUDGED, Outlook
from micmesh.dsp.mwf.network import FILTERED, SILENCE
from micmesh.dsp.native import Indices, kernel
from micmesh.dsp.primitives.units import Floats

RIVALS = 5  # the places that have been most active of late
_IS_WAITING, _IS_HOLDER = 1, 2  # among a place's marks
_LONG_FRAMES = 1000
_PAUSE_FRAMES = 12  # a longer silence ends a turn
_ACTIVITY_RATES = np.array([0.5, 0.12, 0.02], np.float32)  # of three fading means
_SIGNS = 3  # that somebody speaks at a place, even faintly: the fit to its direct path, and two of the filter's logits
_SIGN_RATES = np.array([[0.35], [0.08]], np.float32)  # of two fading means of each
_FLOOR_RISE, _PEAK_FALL = 0.02, 0.15  # of a logarithm of energy, in a frame
_TURN_KEEP, _PERSON_KEEP = 0.9, 0.998  # of a voice's timbre, for each frame of speech
_VOICE = "f4", 1 + TIMBRE_FIELDS  # fading sums: the weight, then each field

_PLACE_MEMORY = np.dtype(
    [
        *((name, "f4") for name in ("age", "spoken", "quiet", "run", "unjudged")),  # in frames
        *((name, "f4") for name in ("active", "energy", "floor", "peak")),
        ("signs", "f4", (len(_SIGN_RATES), _SIGNS)),
        ("activity", "f4", len(_ACTIVITY_RATES)),
        ("risks", "f4", 2),  # the filter's last logits of a miss
        ("voice", *_VOICE),  # of the present turn
    ]
)
_PERSON_MEMORY = np.dtype(
    [
        *((name, "f4") for name in ("age", "spoken", "quiet", "settled")),  # in frames
        ("usual", "f4"),
        ("voice", *_VOICE),
    ]
)


class Inputs(NamedTuple):
    """Rows are the streams of a view's places, in their order."""

    rows: NDArray[np.intp]  # each stream's place in the view
    own: Floats  # (stream, feature)
    rivals: Floats  # (stream, rival, feature). The first feature is 1, or all are 0 where there is no such rival.
    priors: Floats  # (stream, 2): the filter's logits of a miss, if filtered and if silent
    levels: Floats  # the reference's energy, over its person's usual energy there


class _Heard(NamedTuple):
    """As in `View`."""

    sounds: Floats
    outlooks: Floats
    fits: Floats
    likeness: Floats
    timbres: Floats


class _Seating(NamedTuple):
    """What changes only with the plan or the guesses."""

    rows: Indices  # each stream's place
    homes: Indices  # likewise, or the place at which it waits
    marks: NDArray[np.bool_]  # (place, 4): it is a candidate, is waiting, is a holder's, and has a desk
    guessed_persons: Floats  # these three are as `Guesses.about` gives them
    guessed_places: Floats
    guessed_pairs: Floats


class Memory:
    """A record for each of some keys, which lasts for as long as its key is in every frame."""

    def __init__(self, fields: np.dtype[np.void]) -> None:
        self._keys: list[Hashable] = []
        self._records = np.zeros(0, fields)

    def of(self, keys: Sequence[Hashable]) -> NDArray[np.void]:
        """Returns the records, to be changed in place. A new one is all zeros."""
        if [*keys] != self._keys:
            rows = [self._keys.index(key) if key in self._keys else -1 for key in keys]
            self._keys, self._records = [*keys], np.append(self._records, np.zeros(1, self._records.dtype))[rows]
        return self._records


class Features:
    def __init__(self) -> None:
        self._places = Memory(_PLACE_MEMORY)
        self._persons = Memory(_PERSON_MEMORY)
        self._tracks: dict[int, int] = {}  # by stream
        self._arranged_for: tuple[Guesses, list[Place]] | None = None

    def of(self, view: View) -> Inputs:
        """Returns the inputs for that view, which must be of the frame after the last."""
        arranged_for = view.guesses, [*view.places]
        if arranged_for != self._arranged_for:
            self._arranged_for = arranged_for
            self._arrange(*arranged_for)
        heard = _Heard(view.sounds, view.outlooks, view.fits, view.likeness, view.timbres)
        return Inputs(self._seating.rows, *_describe(heard, self._seating, *self._memories))

    def _arrange(self, guesses: Guesses, places: Sequence[Place]) -> None:
        tracks = [place.track for place in places]
        seated = {place.stream: row for row, place in enumerate(places) if place.stream is not None}
        homes = [tracks.index(place.waits_at) if place.waits_at in tracks else row for row, place in enumerate(places)]
        marks = [(place.stream is None, bool(place.waits_at), place.is_holder, place.has_desk) for place in places]
        rows = np.array([*seated.values()], np.intp)
        guessed = map(np.ascontiguousarray, guesses.about([*seated], tracks))
        self._seating = _Seating(rows, np.array(homes, np.intp)[rows], np.array(marks), *guessed)

        persons = self._persons.of([*seated])
        before, self._tracks = self._tracks, {stream: tracks[row] for stream, row in seated.items()}
        has_moved = [before.get(stream) != track for stream, track in self._tracks.items()]
        persons["settled"][np.array(has_moved, bool)] = -1  # this frame makes it 0
        memories = self._places.of([(place.track, place.moves) for place in places]), persons
        self._memories = [records.view(np.float32).reshape(-1, records.itemsize // 4) for records in memories]


@kernel("_guard")
def _describe(
    heard: _Heard, seating: _Seating, places: Floats, persons: Floats
) -> tuple[Floats, Floats, Floats, Floats]:
    """Returns `Inputs` but for its rows, and brings the memories of the places and the persons up to this frame."""
    place_memory, person_memory = places.view(_PLACE_MEMORY)[:, 0], persons.view(_PERSON_MEMORY)[:, 0]
    rows, streams, everywhere = seating.rows, np.arange(len(seating.rows)), np.arange(len(places))
    claims = np.zeros((len(places), PAIR_FIELDS), np.float32)  # of each stream to its own place
    claims[rows] = seating.guessed_pairs[streams, seating.homes]

    usual = heard.sounds[:, Field.USUAL_ENERGY].copy()
    usual[rows] = person_memory["usual"] = np.where(usual[rows] == 0, person_memory["usual"], usual[rows])
    log_levels = (heard.sounds[:, Field.ENERGY] - usual).clip(-12, 8) * heard.sounds[:, Field.HAS_REFERENCE]
    sounds = _describe_places(heard, seating.marks, place_memory, log_levels)
    described = np.hstack([sounds, seating.guessed_places, claims])
    lives = _describe_persons(heard.timbres[rows], place_memory["active"][rows], person_memory)

    signs = place_memory["signs"].reshape(len(places), -1)
    contrasts = np.column_stack([log_levels / 3, signs[:, :_SIGNS]])
    voices = _compare_voices(person_memory["voice"], place_memory["voice"])
    is_home = (seating.homes[:, None] == everywhere)[..., None]
    pairs = [seating.guessed_pairs, 2 * heard.likeness[rows], voices, contrasts - contrasts[rows, None], is_home]
    is_rival = ~seating.marks[:, _IS_WAITING] & (rows[:, None] != everywhere)
    rivals = _likeliest(is_rival, place_memory, described, np.concatenate(pairs, axis=-1, dtype=np.float32))

    active, is_holder = is_rival * place_memory["active"], seating.marks[:, _IS_HOLDER]
    room = [active.sum(1).clip(0, 4), active.max(1), (active * is_holder).max(1), (is_rival & is_holder).any(1)]
    leads = (signs[rows] - np.where(is_rival[..., None], signs, -2).max(1)).clip(-4, 4)
    own = [described[rows], lives, seating.guessed_persons, voices[streams, rows], np.transpose(room), leads]
    return np.hstack(own, dtype=np.float32), rivals, _risks(heard)[rows], np.exp(log_levels[rows])


def _risks(heard: _Heard) -> Floats:
    """Returns (place, 2): the filter's own logits of a miss, which are 0 for a frame that it could not judge."""
    return np.asarray(Outlook.read(heard.outlooks).margin_logits[:, [FILTERED, SILENCE], 0].clip(-14, 8))


def _describe_places(heard: _Heard, marks: NDArray[np.bool_], memory: NDArray[np.void], log_levels: Floats) -> Floats:
    """Returns (place, feature), and brings the memory up to this frame."""
    sounds, is_new = heard.sounds, memory["age"] == 0
    has_reference, is_judged = sounds[:, Field.HAS_REFERENCE] > 0, sounds[:, Field.IS_JUDGED] > 0
    energy = np.where(has_reference, sounds[:, Field.ENERGY], memory["energy"])
    for name in "energy", "floor", "peak":
        memory[name] = np.where(memory[name] == 0, energy, memory[name])
    rises = np.column_stack([energy - memory[name] for name in ("energy", "floor", "peak")]).clip(-9, 9)
    before = np.column_stack([memory["risks"] / 4, 2 * memory["active"]])

    is_heard = sounds[:, Field.ACTIVE] != UNJUDGED
    memory["active"] = active = np.where(is_heard, sounds[:, Field.ACTIVE], memory["active"])
    memory["activity"] += _ACTIVITY_RATES * (active[:, None] - memory["activity"])
    memory["energy"] = energy
    memory["floor"] = np.minimum(energy, memory["floor"] + _FLOOR_RISE)
    memory["peak"] = np.maximum(energy, memory["peak"] - _PEAK_FALL)
    memory["risks"] = np.where(is_judged[:, None], _risks(heard), memory["risks"])
    active_logit = np.log((active + 1e-3) / (1 + 1e-3 - active))
    signs = np.column_stack([np.arcsinh(2 * heard.fits[:, :4].mean(1)), active_logit / 3, memory["risks"][:, 1] / 3])
    memory["signs"] += _SIGN_RATES * is_heard[:, None, None] * (signs[:, None] - memory["signs"])

    speaks, has_paused = active > 0.5, memory["quiet"] > _PAUSE_FRAMES
    memory["age"] += 1
    memory["spoken"] += speaks
    memory["run"] = (memory["run"] + 1) * ~has_paused
    memory["quiet"] = (memory["quiet"] + 1 + _PAUSE_FRAMES * is_new) * ~speaks
    memory["unjudged"] = (memory["unjudged"] + 1) * ~is_judged
    memory["voice"][has_paused] = 0
    _add_timbres(memory["voice"], heard.timbres, active, _TURN_KEEP)

    flags = [Field.IS_ESTIMATED, Field.HAS_REFERENCE, Field.IS_JUDGED, Field.IS_TRACKED, Field.IS_ANOTHERS]
    features = [
        2 * active,
        active_logit / 3,
        2 * memory["activity"],
        is_heard,
        sounds[:, [*flags, Field.IS_DEAD]],
        marks,
        np.log1p(sounds[:, Field.MISSING_CHANNELS]),
        log_levels / 3,
        (sounds[:, Field.VOICE_ENERGY] - energy).clip(-12, 3) * is_judged / 3,
        rises / 2,
        heard.outlooks.clip(-14, 8) / 4,
        before,
        np.arcsinh(heard.fits[:, :6]),
        _frames(heard.fits[:, 6:]),
        memory["signs"].reshape(len(sounds), -1),
        heard.timbres[:, PERIODICITY],
        *(_frames(memory[name]) for name in ("age", "spoken", "quiet", "run", "unjudged")),
    ]
    return np.column_stack(features).astype(np.float32)


def _describe_persons(timbres: Floats, active: Floats, memory: NDArray[np.void]) -> Floats:
    """Returns (stream, feature), and brings the memory up to this frame."""
    memory["age"] += 1
    memory["spoken"] += active > 0.5
    memory["quiet"] = (memory["quiet"] + 1) * (active <= 0.5)
    memory["settled"] += 1
    _add_timbres(memory["voice"], timbres, active, _PERSON_KEEP)
    return np.column_stack([_frames(memory[name]) for name in ("age", "spoken", "quiet", "settled")])


def _add_timbres(voices: Floats, timbres: Floats, active: Floats, keep: float) -> None:
    """A frame counts by how surely it is voiced speech."""
    weights = (active * timbres[:, PERIODICITY] ** 2)[:, None]
    voices *= 1 - (1 - keep) * active[:, None]
    voices += weights * np.column_stack([np.ones(len(timbres)), timbres])


def _compare_voices(persons: Floats, turns: Floats) -> Floats:
    """Returns (person, place, 3): how much is known of both, and how far apart their pitches and colours are."""
    theirs, there = (sums[:, 1:] / (sums[:, :1] + 1e-3) for sums in (persons, turns))
    known = np.tanh(2 * np.minimum(persons[:, None, 0], turns[:, 0]))
    differences = theirs[:, None] - there
    pitch = np.abs(differences[..., PITCH])
    colour = np.sqrt(np.square(differences[..., FIRST_COLOUR:]).mean(-1))
    return np.stack([known, known * (4 * pitch - 1), known * (colour - 1)], axis=-1)


def _likeliest(is_rival: NDArray[np.bool_], memory: NDArray[np.void], described: Floats, pairs: Floats) -> Floats:
    """Returns `Inputs.rivals`."""
    activity = memory["active"] + memory["activity"].sum(1)
    order = np.argsort(np.where(is_rival, -activity, 1), axis=1, kind="stable")[:, :RIVALS]
    chosen = np.arange(len(order))[:, None], order
    told = np.concatenate([np.ones((*order.shape, 1), np.float32), described[order], pairs[chosen]], axis=-1)
    rivals = np.zeros((len(order), RIVALS, told.shape[-1]), np.float32)
    rivals[:, : order.shape[1]] = told * is_rival[chosen][..., None]
    return rivals


def _frames(counts: Floats) -> Floats:
    return np.asarray(np.log1p(counts.clip(0, _LONG_FRAMES)) / 2.5)
