"""Reads language tags (BCP 47), such as en-GB or zh-TW, as a recogniser's language and the script to write it in."""

from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

import langcodes

from micmesh.common import InputError

_CODES = """
    af am ar as az ba be bg bn bo br bs ca cs cy da de el en es et eu fa fi fo fr gl gu ha haw he hi hr ht hu hy id
    is it ja jw ka kk km kn ko la lb ln lo lt lv mg mi mk ml mn mr ms mt my ne nl nn no oc pa pl ps pt ro ru sa sd
    si sk sl sn so sq sr su sv sw ta te tg th tk tl tr tt uk ur uz vi yi yo zh
"""
LANGUAGES = frozenset(_CODES.split())  # those that every multilingual Whisper knows, nearly all by ISO 639-1
_WHISPERS_CODES = {"nb": "no", "jv": "jw", "fil": "tl"}
_SCRIPTS = {"zh": ("Hans", "Hant"), "sr": ("Cyrl", "Latn")}  # that Whisper mixes, and `asr.scripts` converts
_LONGEST_TAG = 35


class Language(NamedTuple):
    code: str  # one of LANGUAGES
    script: str = ""  # into which its text is converted, by ISO 15924
    region: str = ""


def tidy_tags(tags: Iterable[str]) -> tuple[str, ...]:
    """Returns each tag once, spelt as BCP 47 advises: zh_tw becomes zh-TW. Raises InputError."""
    return tuple(dict.fromkeys(_tidy(tag.strip()) for tag in tags if tag.strip()))


def _tidy(tag: str) -> str:
    language_of(tag)
    return tag.lower() if tag.lower() in LANGUAGES else str(langcodes.Language.get(tag))


@lru_cache(maxsize=256)
def language_of(tag: str) -> Language:
    """Returns what the tag asks of a recogniser. Raises InputError."""
    unknown = InputError(f"{tag[:20]!r} is no language of captions; give its code, such as en, de or zh-TW")
    if len(tag) > _LONGEST_TAG or not (tag.isascii() and langcodes.tag_is_valid(tag)):
        raise unknown
    parsed = langcodes.Language.get(tag).prefer_macrolanguage()
    code = _WHISPERS_CODES.get(parsed.language or "", parsed.language)
    if code not in LANGUAGES:
        raise unknown

    usual_script = langcodes.Language.make(parsed.language).maximize().script
    if parsed.script and parsed.script not in _SCRIPTS.get(code, (usual_script,)):
        raise InputError(f"captions cannot write {code} in the script {parsed.script}; leave that out of {tag!r}")
    if code not in _SCRIPTS:
        return Language(code)
    # Serbia uses both scripts, so only a tag that names one chooses.
    script = parsed.maximize().script if code == "zh" else parsed.script
    return Language(code, script or "", parsed.territory or "")
