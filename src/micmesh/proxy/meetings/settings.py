"""What staff say of a meeting as they open it, and may change later."""

from typing import Annotated

from msgspec import Meta, Struct

from micmesh.client.languages import tidy_tags
from micmesh.client.lines import Vocabulary
from micmesh.common import InputError, printable
from micmesh.proxy.meetings.view import LANGUAGES, POSTER, PRIVATE, TITLE, WORDS
from micmesh.web.access import RefusalError

NO_RETENTION = (
    "0 days could mean for ever, or not at all; to keep the meeting for good give 36500, "
    "and to have it erased a quarter of an hour after its close give 0.01"
)
_LONGEST_LIST_BYTES = 4000  # it is one note


class Settings(Struct, forbid_unknown_fields=True):
    """What is None stays as it is."""

    title: Annotated[str, Meta(max_length=200)] | None = None
    retention_days: Annotated[float, Meta(ge=0, le=36_500)] | None = None
    languages: list[str] | None = None
    words: list[str] | None = None
    private: bool | None = None  # the room's own links do not show it
    poster: bool | None = None  # the room's poster does, unless it is private

    @property
    def only_hides(self) -> bool:
        return self in (Settings(private=True), Settings(poster=False), Settings(private=True, poster=False))

    def as_notes(self) -> dict[str, str]:
        """All but the retention. Raises RefusalError."""
        if self.title is not None and not printable(self.title):
            raise RefusalError(400, "the title has nothing that can be shown")
        if self.retention_days == 0:
            raise RefusalError(400, NO_RETENTION)
        words = _distinct(self.words or [])
        try:
            languages = tidy_tags(_distinct(self.languages or []))
            Vocabulary(Vocabulary.languages if self.languages is None else languages, words)
        except InputError as error:
            raise RefusalError(400, str(error)) from None
        if len("\n".join(words).encode()) > _LONGEST_LIST_BYTES:
            raise RefusalError(400, f"a word list has at most {_LONGEST_LIST_BYTES} bytes; leave out the common words")
        notes = {
            TITLE: (self.title, printable(self.title or "")),
            LANGUAGES: (self.languages, " ".join(languages)),
            WORDS: (self.words, "\n".join(words)),
            PRIVATE: (self.private, "yes" if self.private else ""),
            POSTER: (self.poster, "yes" if self.poster else ""),
        }
        return {key: text for key, (given, text) in notes.items() if given is not None}


class Opening(Settings):
    """It needs a title and a retention."""

    hours: Annotated[float, Meta(gt=0, le=24 * 366)] = 12


def _distinct(texts: list[str]) -> tuple[str, ...]:
    return tuple(dict.fromkeys(filter(None, map(printable, texts))))
