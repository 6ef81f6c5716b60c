"""An export's sound follows its transcript's talkers, and a span has no corrected words from outside it."""

import asyncio
from dataclasses import replace

import numpy as np
import pytest
import soundfile

from micmesh.archive.deliverable.wishes import Deliverable
from micmesh.archive.export import export
from micmesh.archive.spans import Kept, Span
from micmesh.client.lines import Word
from micmesh.events import RATE_HZ, Saved, Talkers
from micmesh.proxy.transcripts.lines import Correction, Line
from tests.client.test_unjudged_sound import STARTED_AT, frames_of


@pytest.mark.parametrize("file", ["talker-{}.flac", "Board/{}.wav"])
def test_a_line_that_is_given_to_another_talker_is_in_their_file(tmp_path, file):
    async def saved():
        for stream, seconds in ("1", [1, 0, 0, 0]), ("2", [0, 1, 1, 0]):
            sound = np.repeat(seconds, RATE_HZ) * 0.1 * np.sin(np.arange(4 * RATE_HZ))
            for frame in frames_of(stream, sound.astype(np.float32), active=1.0):
                yield Kept(frame, Saved("aspen", stream, frame.seq, frame.digest, (1, 2)))

    async def lines():
        return [Correction("a-1", "voice", "1").applied_to(Line(STARTED_AT + 2, STARTED_AT + 3, "2", "aye", True, "2"))]

    def seconds_with_sound(name):
        sound, rate_hz = soundfile.read(tmp_path / "out" / name)
        return [at for at in range(3) if sound[at * rate_hz :][rate_hz // 4 : 3 * rate_hz // 4].std() > 0.01]

    span, names = Span(STARTED_AT, STARTED_AT + 4), {"1": "Ada", "2": "Bob"}
    asyncio.run(
        export("aspen", span, saved(), tmp_path / "out", names, Talkers(), lines, deliverable=Deliverable("Board"))
    )
    assert [seconds_with_sound(file.format(name)) for name in names.values()] == [[0, 2], [1]]
    assert seconds_with_sound("2.flac") == [1, 2] and seconds_with_sound("Board/Mix.wav") == [0, 1, 2]
    assert [it.split()[7] for it in (tmp_path / "out/turns.rttm").read_text().splitlines()] == ["Ada", "Bob", "Ada"]


@pytest.mark.parametrize(
    ("text", "within"),
    [
        ("Well, Smith resigned unceremoniously yesterday", "Well,"),
        ("well Smyth resigned unceremoniously yesterday", "well"),
        ("well Mr Smith resigned unceremoniously yesterday", "well"),
        ("Right Smith resigned unceremoniously yesterday", "Right"),
    ],
)
def test_a_span_has_no_corrected_words_that_were_said_after_it(text, within):
    words = Word(0, 1, "well"), Word(7, 8, " smith"), Word(8, 9, " resigned"), Word(9, 10, " unceremoniously")
    heard = replace(Line(0, 10, "1", "".join(it.text for it in words), True, "1"), words=words)
    corrected = Correction("a-1", "text", text).applied_to(heard)
    assert corrected.within(0, 5).text == within and corrected.within(0, 10).text == text


def test_two_people_of_one_name_have_turns_of_their_own(tmp_path):
    async def saved():
        for frame in (it for stream in "12" for it in frames_of(stream, np.ones(RATE_HZ, np.float32), active=1.0)):
            yield Kept(frame, Saved("aspen", frame.stream, frame.seq, frame.digest, (1, 2)))

    async def lines():
        return [Line(STARTED_AT, STARTED_AT + 1, it, vote, True, it) for it, vote in (("1", "Aye."), ("2", "No."))]

    span, names = Span(STARTED_AT, STARTED_AT + 1), dict.fromkeys("12", "Kim")
    asyncio.run(export("aspen", span, saved(), tmp_path / "out", names, Talkers(), lines))
    assert (tmp_path / "out/transcript.txt").read_text() == "[00:00:00] Kim: Aye.\n\n[00:00:00] Kim+2: No.\n"
