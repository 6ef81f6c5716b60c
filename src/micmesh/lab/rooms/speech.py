"""Readers, and their speech cut at pauses into pieces as long as a turn."""

import hashlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np
import soundfile
import soxr
from numpy.random import Generator
from scipy.ndimage import median_filter, uniform_filter1d

from micmesh.common import RATE_HZ, Floats, InputError, Samples

TURN_S = (2.0, 8.0)
_FRAME = RATE_HZ // 100  # levels are measured, and cuts made, every 10 ms
_SHORTEST, _LONGEST = (round(100 * seconds) for seconds in TURN_S)
_INTERJECTION_FRAMES = (30, 300)
_INTERJECTION_DB = 8  # louder or quieter than a turn, at most
_VOWEL_DB = -10  # an interjection holds a frame this loud, so it is never just a breath
_PAUSE_FRAMES = 15  # longer than the closure before a p, t or k
_SPEECH_RANGE_DB = 30  # a frame this far below an utterance's loud ones is silence
_BREATH_FRAMES = 6  # silence left at each end of a piece
_DB_PER_SECOND = 4  # a cut goes one second further from its drawn place for a pause that is this much quieter
_SUFFIXES = (".flac", ".ogg")
_LEAST_READ_S = 30  # a reader with less is read again, so that turns of any length can be cut
_OVER_FLOOR_DB = 12  # at the ends of an utterance, a frame this near its noise floor is silence too
_END_FRAMES = 12  # silence left at each end of a trimmed utterance
_FADE = np.linspace(0, 1, _FRAME, dtype=np.float32)


class Utterance(NamedTuple):
    samples: Samples
    text: str


class Reader(Protocol):
    """One person's voice."""

    @property
    def name(self) -> str: ...

    def __hash__(self) -> int: ...

    def fingerprint(self) -> str:
        """Changes whenever the speech does."""

    def utterances(self, random: Generator) -> Iterator[Utterance]:
        """Starting anywhere, and each once unless there are very few."""


@dataclass(frozen=True)
class LibriSpeechReader:
    folder: Path

    @property
    def name(self) -> str:
        return self.folder.name

    def fingerprint(self) -> str:
        digest = hashlib.sha256()
        for file, text in self._texts():
            _check_audio(file)
            digest.update(file.read_bytes() + text.encode())
        return digest.hexdigest()

    def utterances(self, random: Generator) -> Iterator[Utterance]:
        texts = self._texts()
        first = random.integers(len(texts))
        given = 0
        while given < _LEAST_READ_S * RATE_HZ:
            for file, text in texts[first:] + texts[:first]:
                samples = _read(file)
                given += max(len(samples), _FRAME)
                yield Utterance(samples, text)

    def _texts(self) -> list[tuple[Path, str]]:
        """Each file and its words. A reader has words for every file, or for none."""
        texts = {}
        for transcript in self.folder.glob("*/*.trans.txt"):
            for line in transcript.read_text(encoding="utf-8", errors="replace").splitlines():
                name, _, text = line.partition(" ")
                texts[name] = text
        files = sorted(file for suffix in _SUFFIXES for file in self.folder.glob(f"*/*{suffix}"))
        for file in files:
            if texts and file.stem not in texts:
                raise InputError(f"--speech: {file} has no line in a .trans.txt beside it")
        return [(file, texts.get(file.stem, "")) for file in files]


@dataclass(frozen=True)
class RetunedReader:
    """Another person, made by playing a reader faster or slower, which moves pitch and formants together."""

    reader: Reader
    speed: float

    @property
    def name(self) -> str:
        return f"{self.reader.name}x{self.speed:g}"

    def fingerprint(self) -> str:
        return f"{self.reader.fingerprint()} {self.speed}"

    def utterances(self, random: Generator) -> Iterator[Utterance]:
        for samples, text in self.reader.utterances(random):
            yield Utterance(soxr.resample(samples, self.speed, 1), text)


def librispeech_readers(folder: Path) -> Sequence[LibriSpeechReader]:
    """`folder` holds READER/CHAPTER/*.flac or *.ogg, or subsets such as dev-clean that do."""
    patterns = [f"{depth}{suffix}" for depth in ("*/*/*", "*/*/*/*") for suffix in _SUFFIXES]
    chapters = {file.parent for pattern in patterns for file in folder.glob(pattern)}
    if not chapters:
        raise InputError(f"--speech: found no READER/CHAPTER/*.flac or *.ogg in {folder}, as LibriSpeech has them")
    return [LibriSpeechReader(reader) for reader in sorted({chapter.parent for chapter in chapters})]


def _read(file: Path) -> Samples:
    try:
        samples: Samples = soundfile.read(file, dtype="float32")[0]
    except soundfile.LibsndfileError as error:
        raise InputError(f"--speech: cannot read {file}: {error.error_string}") from error
    # LibriSpeech's own files were cut from continuous reading. Other corpora wait before and after each utterance.
    return samples if file.suffix == ".flac" else _trimmed(samples)


def _trimmed(samples: Samples) -> Samples:
    levels_db = _levels_db(samples)
    if not len(levels_db):
        return samples
    silence_db = np.clip(np.percentile(levels_db, 10) + _OVER_FLOOR_DB, -_SPEECH_RANGE_DB, -15)
    spoken = np.flatnonzero(median_filter(levels_db, 7, mode="mirror") > silence_db)  # the median ignores clicks
    if not len(spoken):
        return samples
    return samples[max(spoken[0] - _END_FRAMES, 0) * _FRAME : (spoken[-1] + 1 + _END_FRAMES) * _FRAME]


def _check_audio(file: Path) -> None:
    try:
        info = soundfile.info(file)
    except soundfile.LibsndfileError as error:
        raise InputError(f"--speech: cannot read {file}: {error.error_string}") from error
    if (info.samplerate, info.channels) != (RATE_HZ, 1):
        raise InputError(f"--speech: {file} is {info.channels} x {info.samplerate} Hz, and must be 1 x {RATE_HZ} Hz")


class Piece(NamedTuple):
    """One turn's worth of speech, with an rms of 1 unless it is an interjection."""

    samples: Samples
    words: list[str]
    word_samples: Floats  # about where the middle of each word is


def pieces(utterances: Iterator[Utterance], random: Generator, interjections: float = 0.0) -> Iterator[Piece]:
    """Reads the utterances in order, as one text, and cuts it at pauses. Less than one turn is left over."""
    samples, words = np.zeros(0, np.float32), list[str]()
    levels_db, word_frames = np.zeros(0), np.zeros(0)
    for utterance in utterances:
        more_db = _levels_db(utterance.samples)
        spoken = np.flatnonzero(more_db > -_SPEECH_RANGE_DB)
        if len(spoken) == 0:
            continue
        words += utterance.text.split()
        word_frames = np.append(word_frames, len(levels_db) + _word_frames(utterance.text.split(), spoken))
        samples = np.append(samples, utterance.samples[: len(more_db) * _FRAME])
        levels_db = np.append(levels_db, more_db)
        while cut := _next_cut(levels_db, interjections, random):
            start, stop, gain = cut
            said = int(np.searchsorted(word_frames, stop))
            yield Piece(
                gain * _shaped(samples[start * _FRAME : stop * _FRAME]),
                words[:said],
                (word_frames[:said] - start) * _FRAME,
            )
            samples, levels_db = samples[stop * _FRAME :], levels_db[stop:]
            words, word_frames = words[said:], word_frames[said:] - stop


def _levels_db(samples: Samples) -> Floats:
    """Each frame's level, relative to the loud ones."""
    power = np.square(samples[: len(samples) // _FRAME * _FRAME].reshape(-1, _FRAME), dtype=np.float64).mean(axis=1)
    if not power.any():
        return np.zeros(0)
    return np.asarray(10 * np.log10(power / (np.percentile(power, 95) + 1e-12) + 1e-6))


def _word_frames(words: list[str], spoken: np.ndarray) -> Floats:
    """The transcripts have no times, so words are spread over the frames with speech by their number of letters."""
    letters = np.array([len(word) + 1 for word in words])
    middles = (np.cumsum(letters) - letters / 2) / max(letters.sum(), 1)
    return np.asarray(spoken[(middles * len(spoken)).astype(int)], np.float64)


def _next_cut(levels_db: Floats, interjections: float, random: Generator) -> tuple[int, int, float] | None:
    """The frames and the gain of the next piece, or None if there are too few to choose from."""
    spoken = np.flatnonzero(levels_db > -_SPEECH_RANGE_DB)
    start = max(int(spoken[0]) - _BREATH_FRAMES, 0) if len(spoken) else len(levels_db)
    if len(levels_db) - start < _LONGEST:
        return None
    shortest, longest, gain = _SHORTEST, _LONGEST, 1.0
    if interjections and random.random() < interjections:
        shortest, longest = _INTERJECTION_FRAMES
        shortest = int(np.clip(np.argmax(levels_db[start:] > _VOWEL_DB) + _PAUSE_FRAMES, shortest, longest - 1))
        gain = 10 ** (random.uniform(-_INTERJECTION_DB, _INTERJECTION_DB) / 20)
    lengths = np.arange(shortest, longest)
    pause_db = 10 * np.log10(uniform_filter1d(10 ** (levels_db / 10), _PAUSE_FRAMES).clip(1e-4))
    detours_s = np.abs(lengths - random.uniform(shortest, longest)) / 100 * (_LONGEST / longest) ** 2
    cut = start + int(lengths[np.argmin(pause_db[start + lengths] + _DB_PER_SECOND * detours_s)])
    last_spoken = int(spoken[spoken < cut][-1])
    return start, max(min(last_spoken + 1 + _BREATH_FRAMES, cut), start + shortest), gain


def _shaped(samples: Samples) -> Samples:
    shaped: Samples = samples - samples.mean()
    shaped[:_FRAME] *= _FADE
    shaped[-_FRAME:] *= _FADE[::-1]
    shaped /= shaped.std()
    return shaped
