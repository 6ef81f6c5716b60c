"""Turns a recording into cases: for each stream, what its guard was told, and what each choice would have come to."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.guard.features import Features, Inputs
from micmesh.dsp.guard.view import Field, View
from micmesh.dsp.mwf.estimate import Outlook
from micmesh.dsp.mwf.network import FILTERED, PASSTHROUGH, SILENCE
from micmesh.dsp.primitives.units import Floats
from micmesh.lab.check.signals import Indices, Mask
from micmesh.lab.training.guard.recording import Recording
from micmesh.lab.training.guard.truth import Sums, Truth

_ONE_DB = 10**0.1
_AUDIBLE = 0.01  # of the talker's mean power. The promise covers no fainter frame.


@dataclass
class Told:
    """What a stream's guard was told, in each frame that a head made."""

    own: NDArray[np.float16]  # these four are as in `Inputs`
    rivals: NDArray[np.float16]
    priors: Floats
    levels: Floats
    sounds: Floats  # as in `View`
    log_errors: Floats  # as in `Outlook`
    is_waiting: Mask


@dataclass
class Case:
    """One stream. Frames are the room's."""

    is_live: Mask
    is_late: Mask
    is_backfill: Mask
    is_forced: Mask  # the gateway sent a microphone, whatever the head chose
    made: Indices  # the frames that `told` is of
    told: Told
    options: Sums  # the signals are the three options
    is_checked: Mask  # (talker, frame), unless it is degraded
    misses: Mask  # (option, talker, frame)
    person: int  # whom it would carry with a perfect guard
    in_turn: Mask  # of that person

    def labels(self) -> Mask:
        """Returns (made frame, 3): a miss if filtered, a miss if silent, and that the person is in a turn."""
        misses = self.misses[[FILTERED, SILENCE], self.person]
        return np.asarray(np.vstack([misses, self.in_turn]).T[self.made])


@dataclass
class RoomCases:
    seed: int
    in_turn: Mask  # (talker, frame)
    best_mic_snr_db: Floats  # by talker
    best_mic_images: Floats  # (talker, frame): energies
    cases: list[Case]


def cases_of(recording: Recording) -> RoomCases:
    truth = recording.truth
    seen = [_inputs_by_slot(views) for views in recording.views]
    snrs = truth.microphones.image.sum(2) / (truth.microphones.error() * truth.in_turn).sum(2).clip(1e-20)
    best_mic_images = truth.microphones.image[snrs.argmax(0), np.arange(len(truth.in_turn))]
    cases = [_case(truth, stream, seen) for stream in truth.deliveries if (truth.streams == stream).any()]
    return RoomCases(recording.seed, truth.in_turn, truth.best_mic_snr_db, best_mic_images, cases)


def shares(product: Floats, image: Floats, energy: Floats) -> Floats:
    """Returns how much of a signal's energy each talker's image explains."""
    return np.asarray(np.maximum(product, 0) ** 2 / (image * energy + 1e-30))


def _inputs_by_slot(views: dict[int, View]) -> dict[int, tuple[View, Inputs]]:
    features = Features()
    return {slot: (view, features.of(view)) for slot, view in views.items() if view.places}


def _case(truth: Truth, stream: int, seen: list[dict[int, tuple[View, Inputs]]]) -> Case:
    delivery, frames = truth.deliveries[stream], np.arange(truth.streams.shape[1])
    rows, is_made = (truth.streams == stream).argmax(0), (truth.streams == stream).any(0)
    at, made = (rows, frames), np.flatnonzero(is_made)
    told = _told([seen[truth.heads[at][frame]][truth.first_slot + frame] for frame in made], stream)
    has_reference, is_live = is_made.copy(), delivery.nodes >= 0
    has_reference[made] = told.sounds[:, Field.HAS_REFERENCE] > 0

    was_sent, was_silent = truth.was_sent[at] & is_made, truth.was_silent[at] & is_made
    follows_sound = np.roll(was_sent & ~was_silent, 1)  # then that guard's own fragile end may be the cause
    was_replaced = ~is_made | delivery.is_late | (has_reference & ~was_sent) | (was_silent & ~follows_sound)
    is_forced = delivery.is_degraded & was_replaced
    is_backfill = is_live & ~np.logical_or.accumulate(is_live & (is_made | ~delivery.is_degraded))

    nodes = np.where(is_forced | ~is_made, delivery.nodes, truth.references[at]).clip(0)
    estimate, microphone = _picked(truth.estimates, rows), _picked(truth.microphones, nodes)
    silence = Sums(0 * microphone.energy, 0 * microphone.product, microphone.image)
    by_option = {FILTERED: estimate, SILENCE: silence, PASSTHROUGH: microphone}
    options = Sums(*map(np.array, zip(*(by_option[option] for option in sorted(by_option)), strict=True)))

    means = (truth.microphones.image * truth.in_turn).sum(2) / truth.in_turn.sum(1).clip(1)
    is_checked = truth.in_turn & (microphone.image >= _AUDIBLE * means[nodes].T)
    snrs = options.image / (options.error() + 1e-20)
    misses = np.zeros(snrs.shape, bool)
    misses[FILTERED] = is_checked & (snrs[FILTERED] * _ONE_DB < truth.best_snr[rows, :, frames].T)
    misses[SILENCE] = is_checked & (snrs[PASSTHROUGH] > _ONE_DB)

    is_spoken = np.zeros(len(frames), bool)
    is_spoken[made] = told.sounds[:, Field.ACTIVE] > 0.5
    sums = (own @ is_spoken + first @ is_backfill for own, first in zip(estimate, microphone, strict=True))
    energy, product, image = sums
    person = int(shares(product, image, energy).argmax())
    flags = is_live, delivery.is_late, is_backfill, is_forced
    return Case(*flags, made, told, options, is_checked, misses, person, truth.in_turn[person])


def _picked(sums: Sums, signals: Indices) -> Sums:
    """Returns the sums of one signal for each frame, without that axis."""
    frames = np.arange(len(signals))
    return Sums(sums.energy[signals, frames], sums.product[signals, :, frames].T, sums.image[signals, :, frames].T)


def _told(frames: list[tuple[View, Inputs]], stream: int) -> Told:
    columns = []
    for view, inputs in frames:
        index = [view.places[row].stream for row in inputs.rows].index(stream)
        row = inputs.rows[index]
        log_errors = Outlook.read(view.outlooks[row]).log_errors
        is_waiting = view.places[row].waits_at != 0
        columns.append((*(field[index] for field in inputs[1:]), view.sounds[row], log_errors, is_waiting))
    own, rivals, *others = map(np.array, zip(*columns, strict=True))
    return Told(own.astype(np.float16), rivals.astype(np.float16), *others)
