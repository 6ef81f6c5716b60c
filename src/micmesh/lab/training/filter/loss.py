"""What the network is trained toward: the checker's own measures, frame by frame.

`gain_db` is a mean of logarithms, so each stream's error counts against that stream's usual error.
"""

from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import asdict
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits, pad, smooth_l1_loss, softplus

from micmesh.dsp.mwf.estimate import Estimate, Outlook
from micmesh.dsp.mwf.frame import power_of
from micmesh.dsp.mwf.grid import BINS, FIRST_BIN, HZ, JUDGED, smooth
from micmesh.dsp.mwf.network import MARGINS_DB, PASSTHROUGH, SILENCE
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.stft import OVERLAP, SYNTHESIS, WINDOW
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET
from micmesh.lab.training.filter.episode import CHECKED, Labels
from micmesh.lab.training.filter.recipe import LossWeights
from micmesh.lab.training.filter.trainable import TrainableNetwork, powers_of, voices_of

_AUDIBLE = 1e-3  # of a talker's usual energy
_ERROR_KEEP = 0.997  # for each frame of a turn
_OUT_OF_TURN, _WARMING_UP = 0.3, 0.6  # weights: the first is for leak, the second for the first words
_MARGINS_DB = torch.tensor(MARGINS_DB)
_FAINTEST = 3e-4  # of a bin's mean power in speech
_REMOVED_SPEECH = 2.0  # the weight of a magnitude that is too low, against one that is too high
_MEL_DENSITY = torch.as_tensor(JUDGED / (HZ + 700) / (JUDGED / (HZ + 700)).sum())
_JUDGED = torch.as_tensor(JUDGED)


class Outcome(NamedTuple):
    """How each way of sending a frame would have fared. Rows are streams, and options are as in `Outlook`."""

    errors: Tensor  # (stream, option)
    margins_db: Tensor  # (stream, option), without the passthrough
    heard: Tensor  # the reference's energy


class EpisodeLoss:
    """Lasts for one episode, since frames overlap and errors are measured against earlier ones."""

    def __init__(
        self, separator: Separator, network: TrainableNetwork, weights: LossWeights, tally: Counter[str]
    ) -> None:
        self._separator, self._network, self._weights = separator, network, weights
        self._tails: dict[int, Tensor] = {}
        self._usual_errors: defaultdict[int, tuple[float, float]] = defaultdict(lambda: (0.3, 5.0))  # sum, frames
        self._tally = tally

    def detach(self) -> None:
        self._network.detach()
        self._tails = {stream: tail.detach() for stream, tail in self._tails.items()}

    def of(self, estimates: dict[int, Estimate], labels: Labels) -> tuple[Tensor, Outcome] | None:
        """None if the frame was not filtered."""
        wiener, outputs = self._separator.filter, self._network.outputs
        if not (wiener.trace and "risks" in outputs):
            return None
        seen, fit, rows = wiener.trace.seen, wiener.trace.fit, wiener.trace.rows
        scale = seen.amplitude / self._separator.gains[:, None]
        power = powers_of(wiener, outputs)
        voices = torch.zeros(labels.images.shape, dtype=torch.cfloat)
        if len(rows):
            voices = voices.index_copy(0, torch.as_tensor(fit.sources[rows]), voices_of(wiener, outputs, power))
        voices = voices * torch.as_tensor(scale)
        outcome = self._outcome(voices, seen.frame[wiener.past.references[:-1]] * scale, labels)

        usable = np.array([each.outlook is not None and each.reference is not None for each in estimates.values()])
        usable &= labels.is_own
        serving = usable & ~np.array([track.is_spare for track in labels.tracks])  # a spare teaches only risk
        loudness = labels.energy / labels.usual
        checked = torch.as_tensor(usable & labels.in_turn & (loudness > CHECKED))
        true_power = power_of(labels.images / scale)[fit.sources[rows]]
        errors = self._relative_errors(outcome.errors, labels, serving)
        weights = torch.tensor(np.select([labels.is_scored, labels.in_turn], [1, _WARMING_UP], _OUT_OF_TURN) * serving)
        promised = checked * torch.as_tensor(serving)
        at_stake = errors[:, PASSTHROUGH].detach().clamp(0.5, 4)  # if a thin margin makes the guard pass the reference
        terms = {
            "error": (30 * (errors[:, 0] / 30).log1p() * weights).sum(),
            "promise": (_shortfall(outcome.margins_db[:, 0], 1.5) * promised).sum(),
            "margin": (_shortfall(outcome.margins_db[:, 0], 2.5) * promised * at_stake).sum(),
            "spectrum": (_compressed_error(voices, labels) * weights).sum(),
            "powers": _log_distance(power[:, rows].sum(0), torch.as_tensor(true_power + smooth(true_power)) / 2),
            "activity": _surprise(outputs["activity"][:-1], np.c_[loudness > _AUDIBLE, loudness > CHECKED]).sum(),
            "risk": (risk_loss(Outlook.read(outputs.pop("risks")), outcome, checked) * torch.as_tensor(usable)).sum(),
        }
        self._tally.update({name: term.item() for name, term in terms.items()} | {"turns": int(labels.in_turn.sum())})
        self._tally.update(checked=int(checked.sum()), misses=int((checked & (outcome.margins_db[:, 0] < -1)).sum()))
        total = terms["error"] + sum(weight * terms[name] for name, weight in asdict(self._weights).items())
        return total / max(labels.in_turn.sum(), 1) ** 0.5, outcome  # so that crowded rooms do not drown the others

    def _outcome(self, voices: Tensor, references: np.ndarray, labels: Labels) -> Outcome:
        images = torch.as_tensor(labels.images)
        spectra = torch.stack([voices - images, torch.as_tensor(references) - images, images], 1) * _JUDGED
        samples = torch.fft.irfft(pad(spectra, (FIRST_BIN, WINDOW // 2 + 1 - FIRST_BIN - BINS)))
        samples = samples[..., FRAME_OFFSET:] * torch.as_tensor(SYNTHESIS)
        tails = torch.stack([self._tails.get(track.stream, torch.zeros(3, OVERLAP)) for track in labels.tracks])
        self._tails = {track.stream: tail for track, tail in zip(labels.tracks, samples[..., BLOCK:], strict=True)}
        filtered, plain, image = (samples[..., :BLOCK] + pad(tails, (0, BLOCK - OVERLAP))).unbind(1)
        errors = torch.stack([filtered, image, plain], 1).square().sum(-1) + 1e-14
        bars = torch.as_tensor(np.c_[labels.best_snr, labels.reference_snr])
        margins_db = 10 * (errors[:, SILENCE, None].detach() / errors[:, :PASSTHROUGH] / (bars + 1e-9)).log10()
        return Outcome(errors, margins_db, (plain + image).detach().square().sum(-1) + 1e-14)

    def _relative_errors(self, errors: Tensor, labels: Labels, serving: np.ndarray) -> Tensor:
        """(stream, option), over each stream's usual error."""
        errors = errors / torch.as_tensor(labels.usual[:, None], dtype=torch.float)
        usual = []
        for track, error, counts in zip(labels.tracks, errors[:, 0].tolist(), labels.in_turn & serving, strict=True):
            total, frames = self._usual_errors[track.stream]
            usual.append([max(total / frames, 1e-3)])
            if counts:
                self._usual_errors[track.stream] = _ERROR_KEEP * total + min(error, 5), _ERROR_KEEP * frames + 1
        return errors / torch.tensor(usual)


def _shortfall(margins_db: Tensor, width_db: float) -> Tensor:
    """Near 0 well above `width_db`, and growing ever more slowly below it."""
    return softplus(1 - margins_db / width_db).log1p()


def _compressed_error(voices: Tensor, labels: Labels) -> Tensor:
    """Of magnitudes to the power 0.3 (Braun and Tashev 2021). A recogniser needs faint sounds that an SNR ignores."""
    powers = torch.view_as_real(torch.stack([voices, torch.as_tensor(labels.images)])).square().sum(-1)
    found, true = (powers * torch.as_tensor(BLOCK / labels.usual[:, None], dtype=torch.float) + _FAINTEST) ** 0.15
    return ((found - true).square() * torch.where(found < true, _REMOVED_SPEECH, 1)) @ _MEL_DENSITY


def _log_distance(power: Tensor, true_power: Tensor) -> Tensor:
    """The SCMs learn from the powers, and no gradient comes back from there. So the powers must also be true."""
    return smooth_l1_loss((power + 1e-3).log(), (true_power + 1e-3).log(), reduction="sum") / BINS


def _surprise(logits: Tensor, truth: np.ndarray | Tensor) -> Tensor:
    return binary_cross_entropy_with_logits(logits, torch.as_tensor(truth).float(), reduction="none")


def risk_loss(outlook: Outlook, outcome: Outcome, checked: Tensor) -> Tensor:
    short = (outcome.margins_db.detach()[..., None] < _MARGINS_DB) & checked[:, None, None]
    log_errors = (outcome.errors.detach() / outcome.heard[:, None] + 1e-4).log().clamp(max=3)
    surprise = _surprise(outlook.margin_logits, short)
    misjudged = smooth_l1_loss(outlook.log_errors, log_errors, reduction="none")
    return 2 * surprise[..., 0].sum(1) + 0.5 * surprise[..., 1:].sum((1, 2)) + 0.2 * misjudged.sum(1)
