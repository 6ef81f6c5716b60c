"""Writes a transcript for people: subtitles for a video, and a document for a word processor."""

from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

import docx
from docx.oxml import OxmlElement
from docx.text.paragraph import Paragraph

from micmesh.archive.deliverable import direction
from micmesh.archive.deliverable.subtitles import Utterance, as_srt, as_webvtt, cues_for_video, one_line, turns

_LONGEST_PROPERTY = 255


def write_texts(folder: Path, title: str, notes: Sequence[str], utterances: Sequence[Utterance]) -> None:
    """The `notes` stand under the document's title."""
    cues = cues_for_video(utterances)
    (folder / "Subtitles.srt").write_text(as_srt(cues), "utf-8")
    (folder / "Subtitles.vtt").write_text(as_webvtt(cues), "utf-8")
    document = docx.Document()
    about = document.core_properties
    about.title, about.author, about.comments = one_line(title)[:_LONGEST_PROPERTY], "", ""
    about.created = about.modified = datetime.now(UTC)
    _fill(document.add_heading("", 0), one_line(title))
    for note in notes:
        document.add_paragraph().add_run(one_line(note)).italic = True
    for at, speaker, words in turns(utterances):
        _fill(document.add_paragraph(), words, at, speaker)
    document.save(str(folder / "Transcript.docx"))


def _fill(paragraph: Paragraph, words: str, at: str = "", speaker: str = "") -> None:
    """Writes the words in their own direction, under their time and speaker if those are given."""
    right_to_left = direction.is_right_to_left(words)
    if right_to_left:
        paragraph._p.get_or_add_pPr().append(OxmlElement("w:bidi"))

    def add(text: str, *, is_bold: bool = False) -> None:
        for part, is_part_right_to_left in direction.runs(text, right_to_left=right_to_left):
            font = paragraph.add_run(part).font
            if is_part_right_to_left:
                font.rtl = True
            if is_bold:
                font.bold = font.cs_bold = True

    if at:
        add(f"[{at}] ")
        add(speaker, is_bold=True)
        words = f"\n{words}"
    add(words)
