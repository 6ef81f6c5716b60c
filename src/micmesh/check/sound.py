"""Holds a stream's audio against the truth: energies for each frame, and for each 16 ms cell of true time."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from micmesh.check.history import Stream
from micmesh.check.search import search
from micmesh.check.signals import (
    Floats,
    Indices,
    Mask,
    Reader,
    chunks,
    decibels,
    in_band,
    runs,
    windows_between_samples,
)
from micmesh.check.timing import Timing, middles, place
from micmesh.check.truth import Truth
from micmesh.scene.signals import RATE_HZ, Samples

DEADLINE_S = 0.25
CELL = 256
_CHUNK_S = 16.0
_CONTEXT_FRAMES = 2  # so that the band filter has settled
_AUDIBLE_DB = -20.0
_LEAST_SHARE = 1 / 3

# `product` and `delivered` count only what arrived on time; `all_product` and `energy` count everything.
CELL_SUMS = np.dtype([(name, "f4") for name in ("product", "delivered", "image", "all_product", "energy", "samples")])
_FRAME_SUMS = np.dtype([(name, "f8") for name in ("energy", "image", "error", "mic", "mic_noise", "mic_error")])


@dataclass
class Sound:
    stream: Stream
    timing: Timing
    talker: int | None
    silent: Mask
    sums: NDArray[np.void]  # for each frame, in band; `mic_error` only for frames that name one node
    first_cell: int
    cells: NDArray[np.void]
    in_turn: Mask
    checked: Mask  # the frames that the fourth promise covers
    best_snr_db: Floats  # of the nodes that a checked frame names
    best_node: Indices

    @property
    def delays_s(self) -> Floats:
        return np.asarray(self.stream.frames["received_s"] - self.timing.starts_s)

    @property
    def snr_db(self) -> Floats:
        return np.asarray(decibels(self.sums["image"], self.sums["error"]))


def listen(stream: Stream, truth: Truth) -> Sound:
    rough = search(stream, truth)
    timing = place(stream, truth, rough)
    count, last_cell = len(stream), cell_count(truth) - 1
    first_cell, final_cell = np.clip([timing.starts.min() // CELL, timing.starts.max() // CELL + 9], 0, last_cell)
    sound = Sound(
        *(stream, timing, rough.talker, np.zeros(count, bool), np.zeros(count, _FRAME_SUMS)),
        *(int(first_cell), np.zeros(int(final_cell - first_cell) + 1, CELL_SUMS)),
        *(np.zeros(count, bool), np.zeros(count, bool), np.full(count, -np.inf), np.full(count, -1)),
    )
    on_time = sound.delays_s <= DEADLINE_S
    for chunk in chunks(stream.edges, _CHUNK_S):
        _sum_chunk(sound, truth, chunk, on_time)
    product, image, energy = (sound.cells[name].sum(dtype=float) for name in ("all_product", "image", "energy"))
    if sound.talker is None or product <= 0 or product**2 < _LEAST_SHARE * image * energy:
        sound.talker = None
    else:
        _rate_microphones(sound, truth, sound.talker)
    return sound


def cell_count(truth: Truth) -> int:
    return max(1, int(truth.duration_s * RATE_HZ) // CELL)


def on_stream_clock(sound: Sound, read: Reader, rows: slice, wanted: Mask | None = None) -> Samples:
    """A true signal as those frames would have it: each at its own reference and its own time, end to end."""
    frames, timing = sound.stream.frames[rows], sound.timing
    width = int(frames["samples"].max())
    picked = np.flatnonzero(np.ones(len(frames), bool) if wanted is None else wanted)
    table = np.zeros((len(frames), width), np.float32)
    if len(picked):
        starts, slopes = timing.starts[rows][picked], timing.slopes[rows][picked]
        table[picked] = windows_between_samples(read, frames["reference"][picked], starts, slopes, width)
    return np.asarray(table[np.arange(width) < frames["samples"][:, None]])


def _sum_chunk(sound: Sound, truth: Truth, chunk: slice, on_time: Mask) -> None:
    stream = sound.stream
    rows = slice(max(0, chunk.start - _CONTEXT_FRAMES), min(len(stream), chunk.stop + _CONTEXT_FRAMES))
    kept = slice(chunk.start - rows.start, chunk.stop - rows.start)
    lengths, edges = stream.frames["samples"][rows], stream.edges[rows.start : rows.stop + 1] - stream.edges[rows.start]
    audio = stream.audio(stream.edges[rows.start], stream.edges[rows.stop])
    silent = ~np.logical_or.reduceat(audio != 0, edges[:-1])
    single = np.repeat(stream.single[rows] & ~silent, lengths)
    mic = on_stream_clock(sound, truth.mic, rows, stream.single[rows])
    image = np.zeros_like(audio) if sound.talker is None else on_stream_clock(sound, truth.image(sound.talker), rows)
    mic_noise = (mic - image) * single
    audio, image, mic, mic_noise, mic_error = in_band(np.stack([audio, image, mic, mic_noise, (audio - mic) * single]))
    sound.silent[chunk] = silent[kept]
    for name, samples in zip(
        _FRAME_SUMS.names or (), (audio, image, audio - image, mic, mic_noise, mic_error), strict=True
    ):
        sound.sums[name][chunk] = np.add.reduceat(np.square(samples), edges[:-1])[kept]

    own = slice(edges[kept.start], edges[kept.stop])
    audio, image = audio[own], image[own]
    shifts = np.rint(sound.timing.offsets[chunk]).astype(np.int64) - sound.first_cell * CELL
    cells = (np.arange(*stream.edges[[chunk.start, chunk.stop]]) + np.repeat(shifts, lengths[kept])) // CELL
    firsts = np.flatnonzero(np.diff(cells, prepend=cells[0] - 1))
    inside = (cells[firsts] >= 0) & (cells[firsts] < len(sound.cells))
    delivered = audio * np.repeat(on_time[chunk], lengths[kept])
    terms = (delivered * image, delivered**2, image**2, audio * image, audio**2, np.ones_like(audio))
    for name, term in zip(CELL_SUMS.names or (), terms, strict=True):
        np.add.at(sound.cells[name], cells[firsts][inside], np.add.reduceat(term, firsts)[inside])


def _rate_microphones(sound: Sound, truth: Truth, talker: int) -> None:
    """Works out which frames must be never worse, and the best SNR among the nodes that each of them names."""
    stream, frames = sound.stream, sound.stream.frames
    sound.in_turn = truth.in_turn(talker, middles(stream) + sound.timing.offsets)
    candidates = sound.in_turn & ~frames["degraded"]
    for reference in np.unique(frames["reference"][candidates]):
        least = truth.mean_image_power(talker, int(reference)) * 10 ** (_AUDIBLE_DB / 10) * frames["samples"]
        sound.checked |= candidates & (frames["reference"] == reference) & (sound.sums["image"] >= least)
    names = np.array([[node in label.named for node in range(truth.room.nodes)] for label in stream.labels])
    for stretch in runs(np.where(sound.in_turn, stream.edges[:-1] // int(_CHUNK_S * RATE_HZ), -1)):
        rows = stretch.start + np.flatnonzero(sound.checked[stretch])
        named = names[frames["label"][rows]]
        for node in np.flatnonzero(named.any(axis=0)).tolist():
            mine = rows[named[:, node]]
            snr_db = _frame_snrs_db(truth, talker, node, sound.timing.starts[mine], frames["samples"][mine])
            better = snr_db > sound.best_snr_db[mine]
            sound.best_snr_db[mine[better]], sound.best_node[mine[better]] = snr_db[better], node


def _frame_snrs_db(truth: Truth, talker: int, node: int, starts: Floats, lengths: Indices) -> Floats:
    whole = np.rint(starts).astype(np.int64)
    first = int(whole.min())
    squares = np.square(truth.image_and_noise(talker, node, first, int((whole + lengths).max()) + 1))
    image, noise = np.add.reduceat(squares, np.stack([whole, whole + lengths], 1).ravel() - first, axis=1)[:, ::2]
    return np.where(image > 0, decibels(image, noise), -np.inf)
