"""A line of captions, and what a meeting tells its recogniser. It needs no model, so any program may import it."""

from collections.abc import Iterable
from dataclasses import dataclass, replace

from micmesh.client.languages import Language, language_of
from micmesh.common import InputError

ENGLISH_ONLY = "captions are in English only"  # in a recogniser's notice, this also reaches attendees' pages
MOST_LISTED_WORDS = 500
LONGEST_LISTED_WORD = 60  # characters


@dataclass(frozen=True, order=True)
class Word:
    start: float  # Unix time in a caption; seconds into the phrase in what a recogniser gives
    end: float
    text: str  # with the space before it, if its script has spaces


@dataclass(frozen=True, order=True)
class Caption:
    """A caption replaces its stream's last caption, unless that one was final."""

    start: float  # Unix time
    end: float
    stream: str  # whose sound it is
    text: str
    final: bool
    talker: str  # the first stream that carried this voice, as far as is known yet
    sure: bool = True  # or else the words may be anybody's, as after an outage
    id: str = ""  # the same from a line's first draft to its final form
    language: str = ""
    words: tuple[Word, ...] = ()  # of a final line
    voice: str = ""  # another stream, if the line sounds like that one's talker
    provisional: bool = False  # of a final line: the final recogniser has not read it, or lacks one of its languages

    @property
    def speaker(self) -> str:
        """The stream by which to name the line."""
        return self.voice or self.stream


@dataclass(frozen=True)
class Renaming:
    """Later speech has shown whose voice a final line has."""

    id: str
    voice: str


def final_lines(news: Iterable[Caption | Renaming]) -> list[Caption]:
    """Those that have words, in order, and with their last voices."""
    lines: dict[str, Caption] = {}
    for it in news:
        if isinstance(it, Renaming):
            lines[it.id] = replace(lines[it.id], voice=it.voice)
        elif it.final and it.text:
            lines[it.id] = it
    return sorted(lines.values())


@dataclass(frozen=True)
class Vocabulary:
    """The languages that may be spoken in a meeting, and how to spell its names and terms."""

    languages: tuple[str, ...] = ("en",)  # as tags of BCP 47
    words: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        if not self.languages:
            raise InputError("name at least one language, such as en")
        for tag in self.languages:
            language_of(tag)
        if len(self.words) > MOST_LISTED_WORDS or any(len(it) > LONGEST_LISTED_WORD for it in self.words):
            raise InputError(f"a word list has at most {MOST_LISTED_WORDS} entries of {LONGEST_LISTED_WORD} characters")

    @property
    def codes(self) -> tuple[str, ...]:
        """The recogniser's code of each language, once."""
        return tuple(dict.fromkeys(language_of(tag).code for tag in self.languages))

    @property
    def written(self) -> tuple[Language, ...]:
        """The languages that are to be written in a certain script."""
        return tuple(language for language in map(language_of, self.languages) if language.script)
