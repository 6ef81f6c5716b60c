"""All that the guard is told of one frame: how each track sounds, and what the coordinator guesses of each person.

A view holds no sound, so a room's views can be kept, and played to another guard.
"""

import math
from collections.abc import Mapping, Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from micmesh.dsp.guard.timbre import TIMBRE_FIELDS, timbres
from micmesh.dsp.identity.guesses import Guesses
from micmesh.dsp.mwf.estimate import Estimate, Outlook
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import Floats

OUTLOOK_FIELDS = 13
_LEAST_ENERGY = 1e-12


class Place(NamedTuple):
    """A group of the plan, as far as the guard needs to know it."""

    track: int
    stream: int | None  # None for a candidate
    moves: int = 0  # changes when the track jumps
    waits_at: int = 0  # if its person has no track: the one that they last had
    is_holder: bool = False  # its talker speaks through loudspeakers
    has_desk: bool = False


class Field(IntEnum):
    """Of a place's sound in one frame. Energies are natural logarithms, and are 0 where they are unknown."""

    ACTIVE = 0  # the filter's chance that somebody speaks there
    IS_ESTIMATED = 1  # by this head. It knows little of other heads' places.
    HAS_REFERENCE = 2
    IS_JUDGED = 3  # it has an outlook
    ENERGY = 4  # of the reference
    USUAL_ENERGY = 5  # of the talker's speech there
    VOICE_ENERGY = 6  # of the filter's estimate
    IS_TRACKED = 7
    MISSING_CHANNELS = 8
    IS_ANOTHERS = 9
    IS_DEAD = 10


class View(NamedTuple):
    """Rows are places."""

    places: Sequence[Place]
    guesses: Guesses
    sounds: Floats  # by `Field`
    outlooks: Floats  # the outputs of the filter's risk head, or zeros
    fits: Floats  # see `Separator.fits`
    likeness: Floats  # (place, place, 2), likewise
    timbres: Floats  # of the filter's estimate


def view_of(places: Sequence[Place], guesses: Guesses, estimates: Mapping[int, Estimate], separator: Separator) -> View:
    """Returns the view of the frame that the separator has just made. `estimates` are by track, and may lack some."""
    sounds = np.zeros((len(places), len(Field)), np.float32)
    outlooks = np.zeros((len(places), OUTLOOK_FIELDS), np.float32)
    margin_logits, log_errors, _ = Outlook.read(outlooks)
    voiced = []
    for row, place in enumerate(places):
        estimate = estimates.get(place.track)
        if estimate is None:
            sounds[row, Field.ACTIVE] = 0 if place.waits_at else separator.speaking_chance(place.track)
            continue
        sounds[row] = _sound(estimate)
        if estimate.outlook:
            margin_logits[row], log_errors[row], _ = estimate.outlook
            voiced.append(row)
    heard = np.zeros((len(places), TIMBRE_FIELDS), np.float32)
    if voiced:
        heard[voiced] = timbres(np.array([estimates[places[row].track].voice for row in voiced]))
    fits, likeness = separator.fits([place.track for place in places])
    # One block that overflows would otherwise stay in the guard's fading means for as long as the stream lives.
    tables = (np.where(np.isfinite(table), table, 0) for table in (sounds, outlooks, fits, likeness, heard))
    return View(places, guesses, *tables)


def _sound(estimate: Estimate) -> list[float]:
    reference = estimate.reference
    return [
        estimate.active,
        True,
        reference is not None,
        estimate.outlook is not None,
        0.0 if reference is None else math.log(float(reference.dot(reference)) + _LEAST_ENERGY),
        math.log(estimate.usual_energy + _LEAST_ENERGY) if math.isfinite(estimate.usual_energy) else 0.0,
        math.log(float(estimate.voice.dot(estimate.voice)) + _LEAST_ENERGY),
        estimate.is_tracked,
        estimate.missing_channels,
        estimate.is_anothers,
        estimate.is_dead,
    ]
