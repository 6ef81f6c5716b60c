"""Subtitles and documents say which way their text runs."""

import unicodedata

import docx
import pytest

from micmesh.archive.deliverable.subtitles import Utterance
from micmesh.archive.deliverable.texts import write_texts

HEBREW = "שלום לכולם, היום נדבר על Kubernetes ועל התקציב של 2027, מה שלומכם?"
ARABIC = "Corvane هي قاعة كبيرة، وسنتحدث اليوم عن الميزانية وعن الخطة الجديدة."
DHIVEHI = "އައްސަލާމު ޢަލައިކުމް އެންމެނަށް."


def rows_of(file):
    return [row for row in file.read_text("utf-8").splitlines()[1:] if row and "-->" not in row and not row.isdigit()]


def first_direction(row):
    text = row.partition(">")[2] if row.startswith("<v ") else row
    return next(kind for kind in map(unicodedata.bidirectional, text) if kind in ("L", "R", "AL"))


def is_right_to_left(paragraph):
    return "<w:bidi" in paragraph._p.xml


@pytest.mark.parametrize("text", [HEBREW, ARABIC, DHIVEHI], ids=["Hebrew", "Arabic after a Latin word", "Dhivehi"])
def test_right_to_left_speech_under_a_latin_name_runs_right_to_left(tmp_path, text):
    write_texts(tmp_path, "Board", [], [Utterance(0, 4, "Talker 1", text)])
    for name in ("Subtitles.srt", "Subtitles.vtt"):
        rows = rows_of(tmp_path / name)
        assert rows and all(first_direction(row) != "L" for row in rows)
    assert max(map(len, rows_of(tmp_path / "Subtitles.srt"))) <= 42

    title, turn = docx.Document(tmp_path / "Transcript.docx").paragraphs
    assert not is_right_to_left(title) and is_right_to_left(turn)
    assert turn.text == f"[00:00:00] Talker 1\n{text}"
    for run in turn.runs:
        kinds = set(map(unicodedata.bidirectional, run.text))
        assert not kinds & ({"L"} if run.font.rtl else {"R", "AL"})


def test_english_under_a_hebrew_name_runs_left_to_right(tmp_path):
    write_texts(tmp_path, "ישיבת הנהלה", [], [Utterance(0, 4, "דנה לוי", "Good morning, everyone.")])
    assert [first_direction(row) for row in rows_of(tmp_path / "Subtitles.srt")] == ["L"]
    title, turn = docx.Document(tmp_path / "Transcript.docx").paragraphs
    assert is_right_to_left(title) and not is_right_to_left(turn)


def test_text_with_no_such_script_gets_no_marks(tmp_path):
    write_texts(tmp_path, "Board", [], [Utterance(0, 4, "Zoë", "今天好。 Good morning.")])
    assert rows_of(tmp_path / "Subtitles.srt") == ["Zoë: 今天好。 Good morning."]
