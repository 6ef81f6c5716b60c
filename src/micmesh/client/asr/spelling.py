"""Respells near misses from a meeting's word list. As Whisper's prompt, the list made it invent the listed words."""

from collections.abc import Callable, Iterator, Sequence
from difflib import SequenceMatcher, get_close_matches
from functools import cache

import regex

from micmesh.client.asr.engine import Judge, bare
from micmesh.client.asr.unspaced_spelling import is_unspaced, respelt_by_letter
from micmesh.client.lines import Word

_LEAST_LIKENESS = 0.78
_MOST_JOINED = 4  # words that may be one entry
_COST_OF_A_WORD = 0.1  # in likeness, for each word more or fewer than the entry has
# The most by which the sound may be against an entry, as the log of the odds. A model doubts any rare spelling.
_MOST_DOUBT, _MOST_DOUBT_OF_THE_SAME_LETTERS = 2.7, 7.0


def respelt(
    words: Sequence[Word], listed: Sequence[str], is_common: Callable[[str], bool], judge: Judge
) -> tuple[Word, ...]:
    """The letters only suggest an entry. It is taken if it fits the sound nearly as well as what was heard."""
    log_chance = cache(judge)
    words = _respelt_by_word(words, [entry for entry in listed if not is_unspaced(entry)], is_common, log_chance)
    return respelt_by_letter(words, [entry for entry in listed if is_unspaced(entry)], log_chance, _MOST_DOUBT)


def _respelt_by_word(
    words: Sequence[Word], listed: Sequence[str], is_common: Callable[[str], bool], log_chance: Judge
) -> tuple[Word, ...]:
    kept, taken = dict(enumerate(words)), set[int]()
    misses = _near_misses(words, listed, is_common)
    for likeness, first, stop, entry in sorted(misses, key=lambda it: (-it[0], it[1] - it[2])):
        if not taken.isdisjoint(span := range(first, stop)):
            continue
        before, after = regex.split(r"\w(?:.*\w)?", _text(words[first:stop]))  # unlike `re`, it takes marks for letters
        word = Word(words[first].start, words[stop - 1].end, before + entry.removesuffix(after) + after)
        heard, new = _text(words), _text([*words[:first], word, *words[stop:]])
        are_common = all(is_common(bare(it.text)) for it in words[first:stop])
        most_doubt = _MOST_DOUBT if likeness < 1 or are_common else _MOST_DOUBT_OF_THE_SAME_LETTERS
        if new == heard or log_chance(new) > log_chance(heard) - most_doubt:
            taken.update(span)
            kept = {place: it for place, it in kept.items() if place not in span} | {first: word}
    return tuple(kept[it] for it in sorted(kept))


def _near_misses(
    words: Sequence[Word], listed: Sequence[str], is_common: Callable[[str], bool]
) -> Iterator[tuple[float, int, int, str]]:
    """Each with its likeness and its span of words.

    A common word by itself is none, so that "will" does not become "Will". Several must have the entry's letters.
    """
    entries = {bare(it): it.split() for it in listed if bare(it)}
    letters = [bare(it.text) for it in words] if entries else []
    for first in range(len(letters)):
        for stop in range(first + 1, min(first + _MOST_JOINED, len(letters)) + 1):
            heard = letters[first:stop]
            are_common, joined = all(map(is_common, heard)), "".join(heard)
            if not all(heard) or (are_common and len(heard) == 1):
                continue
            for entry in get_close_matches(joined, entries, 1, 1 if are_common else _LEAST_LIKENESS):
                likeness = SequenceMatcher(None, entry, joined).ratio()
                likeness -= _COST_OF_A_WORD * abs(len(heard) - len(entries[entry])) * (likeness < 1)
                is_inflected = likeness < 1 and entry in joined  # as "Okafor's", or "atypical"
                has_its_digits = regex.findall(r"\d", entry) == regex.findall(r"\d", joined)
                if likeness >= _LEAST_LIKENESS and has_its_digits and not is_inflected:
                    yield likeness, first, stop, " ".join(entries[entry])


def _text(words: Sequence[Word]) -> str:
    return "".join(it.text for it in words)
