"""Respells near misses from a meeting's word list. As Whisper's prompt, the list made it invent the listed words."""

from collections.abc import Callable, Sequence
from difflib import SequenceMatcher, get_close_matches

import regex

from micmesh.client.asr.engine import bare
from micmesh.client.lines import Word

_LEAST_LIKENESS = 0.78
_MOST_JOINED = 4  # words that may be one entry
_COST_OF_A_WORD = 0.1  # in likeness, for each word more or fewer than the entry has


def respelt(words: Sequence[Word], listed: Sequence[str], is_common: Callable[[str], bool]) -> tuple[Word, ...]:
    """A common word by itself stays, so that "will" does not become "Will". Several must have the entry's letters."""
    entries, found = {bare(it): it.split() for it in listed if bare(it)}, []
    letters = [bare(it.text) for it in words] if entries else []
    for first in range(len(letters)):
        for stop in range(first + 1, min(first + _MOST_JOINED, len(letters)) + 1):
            heard = letters[first:stop]
            are_common = all(map(is_common, heard))
            if not all(heard) or (are_common and len(heard) == 1):
                continue
            for entry in get_close_matches("".join(heard), entries, 1, 1 if are_common else _LEAST_LIKENESS):
                likeness = SequenceMatcher(None, entry, "".join(heard)).ratio()
                likeness -= _COST_OF_A_WORD * abs(len(heard) - len(entries[entry])) * (likeness < 1)
                is_inflected = likeness < 1 and "".join(heard).startswith(entry)  # as "Okafor's"
                if likeness >= _LEAST_LIKENESS and not is_inflected:
                    found.append((likeness, first, stop, " ".join(entries[entry])))
    kept, taken = dict(enumerate(words)), set[int]()
    for _, first, stop, entry in sorted(found, key=lambda it: (-it[0], it[1] - it[2])):
        if taken.isdisjoint(span := range(first, stop)):
            taken.update(span)
            text = "".join(kept.pop(it).text for it in span)
            before, after = regex.split(r"\w(?:.*\w)?", text)  # unlike `re`, it takes marks for letters
            kept[first] = Word(words[first].start, words[stop - 1].end, before + entry.removesuffix(after) + after)
    return tuple(kept[it] for it in sorted(kept))
