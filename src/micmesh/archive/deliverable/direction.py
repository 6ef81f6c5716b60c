"""Marks the direction of text that has Hebrew, Arabic or another right-to-left script (Unicode Standard Annex 9).

A player or a word processor goes by a line's first letter at best, and that is often of a name in another script.
"""

from collections.abc import Iterator

import regex

MARKS_A_ROW = 3
_LEFT_TO_RIGHT = regex.compile(r"\p{bc=L}")
_RIGHT_TO_LEFT = regex.compile(r"[\p{bc=R}\p{bc=AL}]")
_LEFT_TO_RIGHT_RUN = regex.compile(r"(\p{bc=L}(?:[^\p{bc=R}\p{bc=AL}]*\p{bc=L})?)")
_RIGHT_TO_LEFT_RUN = regex.compile(r"([\p{bc=R}\p{bc=AL}](?:\P{bc=L}*[\p{bc=R}\p{bc=AL}])?\p{M}*)")


def needs_marks(text: str) -> bool:
    return bool(_RIGHT_TO_LEFT.search(text))


def is_right_to_left(text: str) -> bool:
    """Returns whether most of the text's words are. A word goes by any right-to-left letter in it."""
    if not needs_marks(text):
        return False
    words = text.split()
    rightward = sum(bool(_LEFT_TO_RIGHT.search(word)) and not needs_marks(word) for word in words)
    leftward = sum(map(needs_marks, words))
    return leftward >= rightward


def marked(row: str, *, right_to_left: bool) -> str:
    """Returns the row behind a mark, for players that go by the first letter, and embedded, for those that do not.

    A row that reads the same in any player stays as it is.
    """
    if right_to_left and _RIGHT_TO_LEFT_RUN.fullmatch(row):
        return row
    if right_to_left:
        return f"\N{RIGHT-TO-LEFT MARK}\N{RIGHT-TO-LEFT EMBEDDING}{row}\N{POP DIRECTIONAL FORMATTING}"
    if not needs_marks(row):
        return row
    return f"\N{LEFT-TO-RIGHT MARK}\N{LEFT-TO-RIGHT EMBEDDING}{row}\N{POP DIRECTIONAL FORMATTING}"


def runs(text: str, *, right_to_left: bool) -> Iterator[tuple[str, bool]]:
    """Yields the text's runs, each with whether it is right to left. What has no direction gets the paragraph's."""
    other_way = _LEFT_TO_RIGHT_RUN if right_to_left else _RIGHT_TO_LEFT_RUN
    for place, run in enumerate(other_way.split(text)):
        is_the_other_way = place % 2 == 1
        if run:
            yield run, right_to_left != is_the_other_way
