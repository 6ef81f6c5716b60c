"""What reads a phrase: a voice detector, a quick engine for drafts, a better one for the final text, and its voice."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from typing import NamedTuple, Self, TypeAlias

from micmesh.client.asr.engine import (
    Engine,
    Judge,
    NoAnswerError,
    Reading,
    Request,
    evenly_timed,
    read_to_the_end,
    split_words,
)
from micmesh.client.asr.spelling import respelt
from micmesh.client.languages import Language, language_of
from micmesh.client.lines import Word
from micmesh.common import Floats, Samples

Transcribe: TypeAlias = Callable[[Samples], str]  # one phrase at 16 kHz to its text; called from several threads


class Heard(NamedTuple):
    reading: Reading = Reading()
    is_draft: bool = False  # it only adds to the words that are shown
    voiceprint: Floats | None = None
    is_provisional: bool = False  # the sound has yet to be read properly, whether or not this has words


@dataclass(frozen=True)
class Passes:
    """Any number of threads and rooms may share one."""

    draft: Engine
    final: Engine
    has_speech: Callable[[Samples], bool] = lambda _: True
    is_common: Callable[[str], bool] = lambda _: True  # of a word in lower case
    judge: Callable[[Request, str], Judge] = lambda *_: lambda _: -math.inf  # for a phrase, in a language
    voiceprint: Callable[[Samples], Floats | None] = lambda _: None
    in_script: Callable[[Sequence[Word], Language], tuple[Word, ...]] = lambda words, _: tuple(words)
    trouble: Callable[[], str] = str
    is_multilingual: bool = True  # of the final pass

    @classmethod
    def of(cls, recogniser: Self | Transcribe) -> Self:
        """A plain function does both passes."""
        if not callable(recogniser):
            return recogniser

        def read(request: Request) -> Reading:
            language = request.languages[0] if len(request.languages) == 1 else ""
            return Reading(evenly_timed(split_words(recogniser(request.samples)), 0, request.seconds), language)

        return cls(read, read)

    @property
    def notice(self) -> str:
        """What the staff should know, if captions are worse than they could be."""
        return self.trouble()

    def knows(self, languages: tuple[str, ...]) -> bool:
        """All of them."""
        return self.is_multilingual or all(language_of(tag).code == "en" for tag in languages)

    def hear(self, request: Request, listed: tuple[str, ...] = (), *, is_whole: bool = True) -> Heard:
        """A draft of a whole phrase is its last reading, as when the final pass is behind."""
        if not len(request.samples) or not (request.prefix or self.has_speech(request.samples)):
            return Heard()
        try:
            reading = self.draft(request) if request.is_draft else read_to_the_end(self.final, request)
        except NoAnswerError:
            reading = self.draft(request := request._replace(is_draft=True))
        reading = self._in_its_script(reading, request)
        if not is_whole:
            return Heard(reading, True)
        judge = cache(partial(self.judge, request, reading.language))  # few phrases need one
        reading = reading._replace(words=respelt(reading.words, listed, self.is_common, lambda it: judge()(it)))
        voiceprint = self.voiceprint(request.samples) if reading.words else None
        is_draft = request.is_draft and self.draft is not self.final
        return Heard(reading, is_draft, voiceprint, is_draft or not self.knows(request.languages))

    def _in_its_script(self, reading: Reading, request: Request) -> Reading:
        """If a meeting names two scripts of one language, the first counts."""
        for language in request.written:
            if language.code == reading.language:
                return reading._replace(words=self.in_script(reading.words, language))
        return reading
