"""Writes a transcript for people: subtitles for a video, and a document for a word processor."""

from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

import docx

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
    document.add_heading(one_line(title), 0)
    for note in notes:
        document.add_paragraph().add_run(one_line(note)).italic = True
    for at, speaker, words in turns(utterances):
        paragraph = document.add_paragraph(f"[{at}] ")
        paragraph.add_run(speaker).bold = True
        paragraph.add_run(f"\n{words}")
    document.save(str(folder / "Transcript.docx"))
