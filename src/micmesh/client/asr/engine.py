"""What every speech engine is asked and gives, and what they share."""

import re
import unicodedata
from collections.abc import Callable, Hashable, Sequence
from itertools import accumulate, pairwise, takewhile
from operator import eq
from typing import NamedTuple, TypeAlias

import numpy as np

from micmesh.client.languages import Language
from micmesh.client.lines import Word
from micmesh.common import RATE_HZ, Samples

_LEVEL_RMS = 0.06
_LEAST_HALVED_S = 2.0
_DIP = RATE_HZ // 8  # samples, of the quiet at which a phrase is halved
_SHORT_RUN = 4  # tokens. People repeat fewer, up to three times
# A run between spaces; but Chinese and Japanese, which have none, go by the character, with any punctuation after it.
_UNSPACED = "\u3040-\u30ff\u3400-\u9fff"
_WORD = re.compile(rf" ?(?:[{_UNSPACED}][^\w\s]*|[^\s{_UNSPACED}]+)")


class Request(NamedTuple):
    samples: Samples  # one phrase, at any level
    languages: tuple[str, ...] = ("en",)
    last_language: str = ""  # of this talker
    is_draft: bool = False  # it needs no exact times
    prefix: tuple[int, ...] = ()  # tokens from this engine's earlier drafts of the phrase, to go on from
    written: tuple[Language, ...] = ()  # those of the languages that have a script to be written in

    @property
    def seconds(self) -> float:
        return len(self.samples) / RATE_HZ


class Reading(NamedTuple):
    words: tuple[Word, ...] = ()  # timed from the phrase's start
    language: str = ""
    tokens: tuple[int, ...] = ()
    is_cut: bool = False  # the decoder did not end by itself, so the words may stop short of the sound


class NoAnswerError(Exception):
    """A server has not read the phrase."""


Engine: TypeAlias = Callable[[Request], Reading]  # called from several threads at once
Judge: TypeAlias = Callable[[str], float]  # the log of a text's chance, given the sound of one phrase


def read_to_the_end(engine: Engine, request: Request) -> Reading:
    """Returns the engine's reading. If that is cut, it reads the phrase in halves, which meet where it is quietest.

    Going on from the last word would not do, since the times of a cut reading are spread over the whole phrase.
    """
    reading = engine(request)
    if not reading.is_cut or request.seconds < _LEAST_HALVED_S:
        return reading
    third = len(request.samples) // 3
    energies = np.cumsum(np.square(request.samples[third : 2 * third], dtype=float))
    seam = third + int(np.argmin(energies[_DIP:] - energies[:-_DIP])) + _DIP // 2
    request = request._replace(languages=(reading.language,))
    first = read_to_the_end(engine, request._replace(samples=request.samples[:seam]))
    second = read_to_the_end(engine, request._replace(samples=request.samples[seam:]))
    seam_s = seam / RATE_HZ
    later = (Word(seam_s + word.start, seam_s + word.end, word.text) for word in second.words)
    return Reading((*first.words, *later), reading.language)


def split_words(text: str) -> list[str]:
    """Each with the space before it."""
    return _WORD.findall(" " + " ".join(text.split()))


def evenly_timed(words: Sequence[str], start: float, end: float) -> tuple[Word, ...]:
    """Shares out the time by the words' lengths."""
    edges = [0, *accumulate(map(len, words))]
    times = (start + (end - start) * it / max(edges[-1], 1) for it in edges)
    return tuple(Word(*span, word) for span, word in zip(pairwise(times), words, strict=True))


def bare(word: str) -> str:
    """With no case, spaces or punctuation. Marks stay, since many scripts write their vowels so."""
    return "".join(it for it in word.casefold() if unicodedata.category(it)[0] in "LMN")


def levelled(samples: Samples) -> Samples:
    return np.asarray(samples * (_LEVEL_RMS / (np.sqrt(np.mean(samples**2)) + 1e-12)), np.float32)


def shared_start(one: Sequence[object], other: Sequence[object]) -> int:
    """How many items both begin with."""
    return sum(takewhile(bool, map(eq, one, other)))


def before_a_loop(tokens: Sequence[Hashable], *, has_ended: bool = True) -> int:
    """How many tokens come before a decoder may have begun to repeat itself. Only the sound can tell if it did."""
    for end in range(_SHORT_RUN, len(tokens) + 1):
        if has_ended and not set(tokens[end:]) <= set(tokens[:end]):
            continue
        for run in range(1, end // 2 + 1):
            repeated = run if run >= _SHORT_RUN else run * (_SHORT_RUN - 1)
            if end >= run + repeated and tokens[end - repeated : end] == tokens[end - repeated - run : end - run]:
                return end - repeated
    return len(tokens)
