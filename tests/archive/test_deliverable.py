"""The client's folder of an export, as FFmpeg's libraries and a word processor's read it."""

import asyncio
import html
import json
import re
import time
from datetime import datetime, timedelta, timezone
from itertools import pairwise
from pathlib import Path

import av
import docx
import numpy as np
import pytest
import soundfile
import soxr
from hypothesis import given, settings
from hypothesis import strategies as some

from micmesh.archive.deliverable import bwf
from micmesh.archive.deliverable.subtitles import Utterance, as_srt, as_webvtt, cues_for_video, cues_of, one_line
from micmesh.archive.deliverable.wishes import Deliverable, file_name, loudness_from
from micmesh.archive.export import export
from micmesh.archive.spans import Kept, Missing, Span
from micmesh.client.lines import Caption
from micmesh.common import InputError
from micmesh.dsp import codec
from micmesh.events import Saved, Talkers
from tests.speech import STARTED_AT, frames_of, voice

ZONE = timezone(timedelta(hours=5, minutes=30))


@pytest.fixture(autouse=True)
def _venues_zone():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "IST-5:30")
        time.tzset()
        yield
    time.tzset()


def delivered(out: Path, sounds, names=None, wanted=Deliverable("Board"), lines=(), clear=None, **options) -> Path:  # noqa: B008
    async def saved():
        frames = [it for n, sound in enumerate(sounds, 1) for it in frames_of(str(n), sound.astype(np.float32))]
        for frame in sorted(frames, key=lambda it: it.captured_at):
            yield Kept(frame, Saved("aspen", frame.stream, frame.seq, frame.digest, (1, 2)), clear and clear(frame))

    async def transcript():
        return lines

    span = Span(STARTED_AT, STARTED_AT + 100)
    asyncio.run(export("aspen", span, saved(), out, names or {}, Talkers(), transcript, deliverable=wanted, **options))
    return out / json.loads((out / "export.json").read_text())["folder"]


def loudness_by_ffmpeg(path: Path) -> float:
    with av.open(path) as file:
        graph = av.filter.Graph()
        source = graph.add_abuffer(template=file.streams.audio[0])
        graph.link_nodes(source, graph.add("ebur128", "metadata=1"), graph.add("abuffersink")).configure()
        for frame in (*file.decode(audio=0), None):
            graph.push(frame)
        readings = []
        with pytest.raises(av.EOFError):
            while True:
                readings.append(graph.pull().metadata.get("lavfi.r128.I"))
    return float([it for it in readings if it][-1])


def test_each_person_has_the_clear_signal_at_48_khz_with_the_time_of_day(tmp_path: Path) -> None:
    tone = np.sin(np.arange(1024 * 400) * np.pi / 8) / 4
    coded = codec.encode(tone[:1024].astype(np.float32), 1e-5)
    folder = delivered(
        tmp_path / "out", [0 * tone + 0.01, 0 * tone], {"1": "Ada"}, clear=lambda it: coded if it.audio else None
    )
    assert {it.name for it in folder.iterdir()} == {
        *("Ada.wav", "Talker 1.wav", "Mix.wav", "Subtitles.srt", "Subtitles.vtt", "Transcript.docx")
    }
    start = datetime.fromtimestamp(STARTED_AT, ZONE)
    for path in folder.glob("*.wav"):
        with av.open(path) as file:
            assert int(file.metadata["time_reference"]) == round((STARTED_AT + 5.5 * 3600) % 86_400 * 48_000)
            assert f"{file.metadata['date']} {file.metadata['creation_time']}" == f"{start:%Y-%m-%d %H:%M:%S}"
            assert (file.streams.audio[0].codec_context.sample_rate, file.streams.audio[0].duration) == (
                48_000,
                3 * len(tone),
            )
    wanted = np.sin(np.arange(3 * len(tone)) * np.pi / 24) / 4
    assert abs(soundfile.read(folder / "Ada.wav")[0] - wanted)[200:-200].max() < 1e-3, "in step, and with no seam"
    assert not soundfile.read(folder / "Talker 1.wav")[0].any()
    assert soundfile.read(tmp_path / "out/1.flac")[0].max() == pytest.approx(0.01, abs=1e-4), "the promised stream"


@pytest.mark.parametrize(("gain", "lufs"), [(0.02, -23), (1, -18), (3, -14), (3, -36)])
def test_the_mix_has_the_loudness_that_it_states_and_does_not_clip(gain: float, lufs: float, tmp_path: Path) -> None:
    first, second = gain * voice(25), gain * voice(25, from_s=21) / 2
    first[50_000:50_040] = 0.99  # a knock
    folder = delivered(tmp_path / "out", [first.clip(-1, 1), second], wanted=Deliverable("Board", lufs))
    assert loudness_by_ffmpeg(folder / "Mix.wav") == pytest.approx(lufs, abs=0.3)
    assert json.loads((tmp_path / "out/export.json").read_text())["mix_lufs"] == pytest.approx(lufs, abs=0.2)
    assert abs(soxr.resample(soundfile.read(folder / "Mix.wav")[0], 48_000, 192_000)).max() < 10 ** (-1 / 20)


@pytest.mark.parametrize("samples", [1024, 160_768])
def test_silence_has_no_loudness(samples: int, tmp_path: Path) -> None:
    folder = delivered(tmp_path / "out", [np.zeros(samples)])
    assert json.loads((tmp_path / "out/export.json").read_text())["mix_lufs"] is None
    assert np.array_equal(soundfile.read(folder / "Mix.wav")[0], np.zeros(3 * samples))


def test_a_file_of_over_four_gibibytes_has_its_whole_length(tmp_path: Path) -> None:
    samples = 13 * 3600 * 48_000
    with (path := tmp_path / "long.wav").open("wb") as file:
        file.truncate(file.write(bwf.header(2 * samples, datetime(2027, 1, 4, 9), "Board", None)) + 2 * samples)
    with av.open(path) as file:
        assert (file.streams.audio[0].duration, file.metadata["time_reference"]) == (samples, str(9 * 3600 * 48_000))
    path.unlink()


@pytest.mark.parametrize("text", ["मुख्य वक्ता", "مُحَمَّد", "取締役会", "Seán & Zoë", "<i>x</i> {\\an8} --> $(id)", "👩‍🔬"])
def test_names_titles_and_words_stay_text(text: str, tmp_path: Path) -> None:
    lines = [Caption(STARTED_AT, STARTED_AT + 2, "1", text, True, "1")]
    folder = delivered(tmp_path / "out", [voice(2)], {"1": text}, Deliverable(text), lines)
    is_plain = "<" not in text
    assert folder.parent == tmp_path / "out" and (folder / f"{folder.name}.wav").exists()
    assert folder.name == (text if is_plain else "_i_x__i_ {_an8} --_ $(id)")
    with av.open(folder / "Subtitles.srt") as file:
        (shown,) = (it.dialogue.decode() for packet in file.demux() if packet.size for it in packet.decode())
    alike = text if is_plain else "\u2039i\u203ax\u2039/i\u203a (\u2216an8) --\u203a $(id)"
    assert shown.split() == f"{alike}: {alike}".split()
    _, _, _, *rows = re.sub("<.*?>", "", (folder / "Subtitles.vtt").read_text("utf-8")).splitlines()
    assert html.unescape(" ".join(rows)) == f"{text}: {text}"
    title, *_, turn = (it.text for it in docx.Document(str(folder / "Transcript.docx")).paragraphs)
    assert (title, turn) == (text, f"[00:00:00] {text}\n{text}")


@pytest.mark.parametrize("title", ["..", "/", " ", "export.json", "MIXDOWN.flac", "nul", "a\0b", "長" * 300, "\udcff"])
def test_no_title_leaves_the_export_or_takes_another_files_place(title: str, tmp_path: Path) -> None:
    folder = delivered(tmp_path / "out", [voice(1), voice(1)], {"1": "mix", "2": "Mix"}, Deliverable(title))
    names = [it.name.casefold() for it in (tmp_path / "out").iterdir()]
    assert folder.resolve().parent == tmp_path / "out" and len(names) == len({*names})
    assert sorted(it.name for it in folder.glob("*.wav")) == ["Mix+3.wav", "Mix.wav", "mix+2.wav"]
    assert file_name("nul") == "_nul"


def test_the_clients_folder_says_what_is_missing(tmp_path: Path) -> None:
    folder = delivered(tmp_path / "out", [voice(1)], missing=(missing := Missing(is_saving=True)))
    assert (folder / "MISSING.txt").read_text().splitlines() == missing.sentences() != []
    assert docx.Document(str(folder / "Transcript.docx")).paragraphs[-1].text == missing.sentences()[-1]


@pytest.mark.parametrize("text", ["23", "-5", "nan", "loud", ""])
def test_an_impossible_loudness_is_refused(text: str) -> None:
    with pytest.raises(InputError, match="from -36 to -14 LUFS"):
        loudness_from(text)


TEXTS = some.text(max_size=150) | some.text("ab <&\n語。「\u0301ผู้", max_size=300)
SPEECHES = some.lists(some.tuples(some.floats(0, 60), some.floats(0, 40), TEXTS, TEXTS), max_size=5)


@pytest.mark.slow
@settings(derandomize=True, deadline=None, max_examples=150, database=None)
@given(SPEECHES)
def test_every_cue_keeps_the_limits_and_no_letter_is_lost(speeches: list[tuple[float, float, str, str]]) -> None:
    utterances = [Utterance(at_s, at_s + for_s, name, text) for at_s, for_s, name, text in sorted(speeches)]
    for cues in cues_of(utterances), cues_for_video(utterances):
        assert all(0 < it.end_s - it.start_s <= 7 and 1 <= len(it.rows) <= 2 for it in cues)
        assert all(len(row) <= 42 for it in cues for row in it.rows)
        assert all(earlier.start_s <= later.start_s for earlier, later in pairwise(cues))
        assert as_webvtt(cues).count("-->") == as_srt(cues).count("-->") == as_srt(cues).count("\n\n") == len(cues)
    for it in utterances:
        assert "".join(row for cue in cues_of([it]) for row in cue.rows).replace(" ", "") == one_line(it.text).replace(
            " ", ""
        )


def test_cues_follow_the_words_and_name_each_change_one_at_a_time() -> None:
    words = [(n / 2 + 10 * (n >= 20), f" word{n:02}") for n in range(40)]
    ada = Utterance(0, 30, "Ada", "".join(it for _, it in words), words)
    cues = cues_for_video([ada, Utterance(2, 3, "Bob", "Yes.")])
    assert [it.rows[0].split()[0] for it in cues[:4]] == ["Ada:", "Bob:", "Ada:", "word20"]
    assert cues[3].start_s == pytest.approx(20)
    assert all(earlier.end_s <= later.start_s for earlier, later in pairwise(cues))


def test_a_numbered_talker_who_said_no_word_is_not_given_to_the_client_as_a_speaker(tmp_path):
    lines = [Caption(STARTED_AT, STARTED_AT + 2, "1", "Good morning.", True, "1")]
    names = {"1": "Talker 1", "2": "Talker 2", "3": "Ada"}
    folder = delivered(tmp_path / "out", [voice(2), voice(3), voice(4)], names, lines=lines)
    assert {path.stem for path in folder.glob("*.wav")} == {"Mix", "Talker 1", "Ada", "Someone"}
    assert soundfile.read(folder / "Someone.wav")[0].any()
    assert "Speakers: Talker 1, Ada." in [it.text for it in docx.Document(folder / "Transcript.docx").paragraphs]
