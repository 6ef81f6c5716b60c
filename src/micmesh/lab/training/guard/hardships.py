"""Makes a recording harder than it was. The truth does not depend on what a head knew, so it still holds."""

from dataclasses import replace

import numpy as np
from numpy.random import Generator

from micmesh.dsp.guard.view import Field, View
from micmesh.dsp.identity.guesses import Guesses
from micmesh.dsp.mwf.estimate import UNJUDGED
from micmesh.lab.training.guard.recording import Recording

_SPELLS = 6  # of each kind, for each head
_LONGEST_SPELL_SLOTS = 200


def with_hardships(recording: Recording, random: Generator) -> Recording:
    """Returns it with spells in which a head hears only its references, or has no guesses, or only old ones."""
    heads = []
    for views in recording.views:
        views, slots = dict(views), [*views]
        for slot in _spells(slots, random):
            views[slot] = _deaf(views[slot])
        for slot in _spells(slots, random):
            views[slot] = views[slot]._replace(guesses=views.get(slot - 1, views[slot]).guesses)
        for slot in _spells(slots, random, count=_SPELLS // 2):
            views[slot] = views[slot]._replace(guesses=Guesses())
        heads.append(views)
    return replace(recording, views=heads)


def _spells(slots: list[int], random: Generator, count: int = _SPELLS) -> list[int]:
    """Returns the slots of some spells, of which about half are short. The first may begin with the head's life."""
    firsts = random.integers(len(slots), size=count)
    firsts[0] *= random.random() < 0.3
    lengths = np.rint(_LONGEST_SPELL_SLOTS ** random.random(count)).astype(int)
    return [slot for first, length in zip(firsts, lengths, strict=True) for slot in slots[first : first + length]]


def _deaf(view: View) -> View:
    sounds = view.sounds.copy()
    is_filtered = (sounds[:, Field.IS_ESTIMATED] > 0) & np.equal([place.waits_at for place in view.places], 0)
    sounds[is_filtered, Field.ACTIVE] = UNJUDGED
    sounds[is_filtered, Field.VOICE_ENERGY] = sounds[is_filtered, Field.ENERGY]
    sounds[:, [Field.IS_JUDGED, Field.IS_TRACKED, Field.MISSING_CHANNELS, Field.IS_DEAD]] = 0
    blank = (0 * part for part in (view.outlooks, view.fits, view.likeness, view.timbres))
    return View(view.places, view.guesses, sounds, *blank)
