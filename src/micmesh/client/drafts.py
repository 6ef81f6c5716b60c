"""A draft only grows: a word is added when two readings in a row have reached it, and no word is rewritten."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from difflib import SequenceMatcher

from micmesh.client.asr.engine import Reading, bare, evenly_timed, shared_start
from micmesh.client.lines import Word

_LAG_S = 0.4  # from the end of the last settled word to the end of the sound, on average
_LONGEST_WORD_S = 0.4  # in guessing when the new words were said
_MOST_SLIP = 2  # words, by which a run may have moved between readings, beyond its own length


@dataclass
class Draft:
    words: list[Word] = field(default_factory=list)  # as shown, timed by when they were first heard
    languages: tuple[str, ...] = ()  # that were asked for
    agreed: tuple[int, ...] = ()  # tokens that two readings in a row began with, from which the next goes on
    _last: Reading = field(default_factory=Reading)

    @property
    def language(self) -> str:
        return self._last.language

    def note(self, reading: Reading) -> int:
        """Gives the number of its words up to the last that the reading before it had too."""
        last, self._last = self._last, reading
        shared = last.tokens[: shared_start(reading.tokens, last.tokens)][:-1]
        self.agreed = max(self.agreed, shared, key=len) if reading.language == last.language else ()
        return _last_in_common(last.words, reading.words)[1]

    def grow(self, heard: Sequence[Word], end: float) -> bool:
        """Takes the settled words of the phrase up to that time, and says whether any were new."""
        in_shown, in_heard = _last_in_common(self.words, heard)
        new = [it.text for it in heard[in_heard + len(self.words) - in_shown :]]
        start = max([end - _LAG_S - _LONGEST_WORD_S * len(new), *(it.end for it in self.words[-1:])])
        self.words += evenly_timed(new, start, max(start, end - _LAG_S))
        return bool(new)

    def split(self, at: float) -> "Draft":
        """A long phrase is cut well before its newest sound. Gives up the words after the cut, to the next phrase."""
        count = sum(it.start + it.end < 2 * at for it in self.words)
        self.words, later, self.agreed = self.words[:count], self.words[count:], ()
        return Draft(later, self.languages, (), Reading(language=self.language))


def _last_in_common(one: Sequence[Word], other: Sequence[Word]) -> tuple[int, int]:
    """Where, in each, the last run of words that both have ends."""
    matcher = SequenceMatcher(None, [bare(it.text) for it in one], [bare(it.text) for it in other], False)
    runs = (it for it in matcher.get_matching_blocks() if it.size and abs(it.a - it.b) <= _MOST_SLIP + it.size)
    return max(((a + size, b + size) for a, b, size in runs), default=(0, 0))
