"""Writes Chinese and Serbian in the script that a meeting asks for, since Whisper chooses one anew for each phrase."""

import re
from collections.abc import Sequence
from dataclasses import replace
from functools import cache
from itertools import accumulate, pairwise

import opencc

from micmesh.client.languages import Language
from micmesh.client.lines import Word

_TRADITIONAL = {"HK": "s2hk", "MO": "s2hk"}  # by region. Any other gets Taiwan's forms
_CYRILLIC = "абвгдђежзијклљмнњопрстћуфхцчџш"
_LATIN = "a b v g d đ e ž z i j k l lj m n nj o p r s t ć u f h c č dž š"
_LETTERS = list(zip(_CYRILLIC, _LATIN.split(), strict=True))
_TO_LATIN = str.maketrans(dict(_LETTERS) | {cyrillic.upper(): latin.title() for cyrillic, latin in _LETTERS})
_TO_CYRILLIC = {latin: cyrillic for cyrillic, latin in _LETTERS}
_LATIN_LETTER = re.compile("|".join(sorted(_TO_CYRILLIC, key=len, reverse=True)), re.IGNORECASE)
_FOREIGN_LETTER = re.compile("[qwxy]", re.IGNORECASE)  # a word with one has no Cyrillic spelling


def in_script(words: Sequence[Word], language: Language) -> tuple[Word, ...]:
    """Returns the same words, at the same times, in the language's script."""
    texts = [word.text for word in words]
    if language.script == "Latn":
        texts = [text.translate(_TO_LATIN) for text in texts]
    elif language.script == "Cyrl":
        texts = [text if _FOREIGN_LETTER.search(text) else _LATIN_LETTER.sub(_cyrillic, text) for text in texts]
    else:
        texts = _chinese(texts, "t2s" if language.script == "Hans" else _TRADITIONAL.get(language.region, "s2tw"))
    return tuple(replace(word, text=text) for word, text in zip(words, texts, strict=True))


def _cyrillic(letter: re.Match[str]) -> str:
    cyrillic = _TO_CYRILLIC.get(letter[0].lower(), letter[0])
    return cyrillic.upper() if letter[0][0].isupper() else cyrillic


def _chinese(texts: Sequence[str], conversion: str) -> list[str]:
    """Converts the whole phrase, since a character's form depends on its neighbours. That keeps their number."""
    converted = _converter(conversion).convert("".join(texts))
    starts = accumulate(map(len, texts[:-1]), initial=0)
    return [converted[start:stop] for start, stop in pairwise([*starts, len(converted)])][: len(texts)]


@cache
def _converter(conversion: str) -> opencc.OpenCC:
    return opencc.OpenCC(conversion)
