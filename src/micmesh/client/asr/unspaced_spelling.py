"""Respells near misses from a word list letter by letter, in scripts whose spaces do not set a name apart.

Chinese, Japanese and Thai have no spaces between words, and Korean joins particles to a name.
"""

import unicodedata
from collections.abc import Iterator, Sequence
from difflib import SequenceMatcher
from typing import NamedTuple

import regex

from micmesh.client.asr.engine import Judge
from micmesh.client.lines import Word

_UNSPACED = regex.compile(r"[\p{Han}\p{Hiragana}\p{Katakana}\p{Hangul}\p{Thai}\p{Lao}\p{Khmer}\p{Myanmar}\p{Tibetan}]")
_IDEOGRAPHS = regex.compile(r"\p{Han}+")
_LEAST_LIKENESS = 0.78
_LEAST_LIKENESS_OF_IDEOGRAPHS = 0.66  # most names have three, of which one is written as another of the same sound


class _NearMiss(NamedTuple):
    likeness: float
    start: int  # in the characters of the phrase
    stop: int
    entry: str


def is_unspaced(entry: str) -> bool:
    return bool(_UNSPACED.search(entry))


def respelt_by_letter(
    words: Sequence[Word], entries: Sequence[str], judge: Judge, most_doubt: float
) -> tuple[Word, ...]:
    """Returns the words with each entry in place of what is nearly spelt so, if the sound is not against that."""
    heard = "".join(word.text for word in words)
    misses = [miss for entry in entries for miss in _near_misses(heard, unicodedata.normalize("NFC", entry))]
    taken: list[_NearMiss] = []
    for miss in sorted(misses, key=lambda miss: (-miss.likeness, miss.start - miss.stop)):
        if any(miss.start < other.stop and other.start < miss.stop for other in taken):
            continue
        new = heard[: miss.start] + miss.entry + heard[miss.stop :]
        if new == heard or judge(new) > judge(heard) - most_doubt:
            taken.append(miss)

    for miss in sorted(taken, key=lambda miss: -miss.start):
        if heard[miss.start : miss.stop] != miss.entry:
            words = _replaced(words, miss)
    return tuple(words)


def _near_misses(heard: str, entry: str) -> Iterator[_NearMiss]:
    if 2 * sum(letter in heard for letter in entry) < len(entry):
        return
    least = _LEAST_LIKENESS_OF_IDEOGRAPHS if _IDEOGRAPHS.fullmatch(entry) else _LEAST_LIKENESS
    edges = [0, *(grapheme.end() for grapheme in regex.finditer(r"\X", heard))]
    graphemes = len(regex.findall(r"\X", entry))
    for count in range(max(graphemes - 1, 1), graphemes + 2):
        for start, stop in zip(edges, edges[count:], strict=False):
            span = heard[start:stop]
            same_ends = (span[0] == entry[0]) + (span[-1] == entry[-1])
            if same_ends < (1 if count == graphemes else 2):  # it would cut a word, or take in a neighbour's letter
                continue
            likeness = SequenceMatcher(None, _letters(entry), _letters(span)).ratio()
            if likeness >= least and _is_of_one_kind(span, entry):
                yield _NearMiss(likeness, start, stop, entry)


def _letters(text: str) -> str:
    """Returns the text with Korean syllables taken apart, and kana apart from their marks."""
    return unicodedata.normalize("NFD", text.casefold())


def _is_of_one_kind(span: str, entry: str) -> bool:
    """Returns whether the span has the entry's digits, and no script or punctuation that the entry lacks."""
    has_its_digits = regex.findall(r"\d", span) == regex.findall(r"\d", entry)
    return has_its_digits and span == span.strip() and _scripts(span) <= _scripts(entry)


def _scripts(text: str) -> set[str]:
    """Returns the first word of each character's name, such as CJK, KATAKANA or COMMA."""
    return {regex.split("[ -]", unicodedata.name(letter, ""))[0] for letter in text if not letter.isspace()}


def _replaced(words: Sequence[Word], miss: _NearMiss) -> list[Word]:
    """Returns the words with those that the near miss touches as one, which has the entry."""
    before, touched, after = list[Word](), list[Word](), list[Word]()
    start = 0
    for word in words:
        stop = start + len(word.text)
        if stop <= miss.start:
            before.append(word)
        elif start < miss.stop:
            touched.append(word)
        else:
            after.append(word)
        start = stop
    offset = sum(len(word.text) for word in before)
    text = "".join(word.text for word in touched)
    text = text[: miss.start - offset] + miss.entry + text[miss.stop - offset :]
    return [*before, Word(touched[0].start, touched[-1].end, text), *after]
