"""What was said during an outage comes on every stream, as a bare microphone. It is shown once, and under no name."""

import asyncio
import re
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

import numpy as np
import pytest

from micmesh.archive.export import export
from micmesh.archive.spans import Kept, Span
from micmesh.client import attribution, transcript
from micmesh.client.asr import Passes
from micmesh.client.asr.passes import Heard
from micmesh.client.captioner import Captioner
from micmesh.client.captions import Caption, caption
from micmesh.common import RATE_HZ, Samples
from micmesh.events import SOMEONE, Frame, Saved, Talkers
from tests.speech import STARTED_AT, frames_of, voice


def final_captions(frames: Iterable[Frame], unintelligible: str = "") -> list[Caption]:
    captioner, captions = Captioner(), []

    def recognise() -> None:
        while task := captioner.next_task():
            has_words = len(task.request.samples) > 0 and task.blank.stream != unintelligible
            captions.extend([task.blank] * (task.blank.final and has_words))
            captioner.done(task, task.heard_by(Passes.of(lambda _: "word")) if has_words else Heard())

    for frame in frames:
        captioner.receive(frame)
        recognise()
    captioner.close()
    recognise()
    return captions


def fetched_in_turn(*microphones: Samples) -> list[Frame]:
    """Each has noise of its own, so no two are cut into the same phrases."""
    random = np.random.default_rng(0)
    noisy = ((it + random.normal(0, 0.002, len(it))).astype(np.float32) for it in microphones)
    return [it for n, sound in enumerate(noisy, 1) for it in frames_of(str(n), sound, active=0.5, degraded=True)]


def test_an_export_has_an_outages_words_once_and_under_no_name(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    async def saved() -> AsyncIterator[Kept]:
        for frame in fetched_in_turn(*(gain * voice(14) for gain in (0.6, 1.0, 1.1))):
            yield Kept(frame, Saved("aspen", frame.stream, frame.seq, frame.digest, (1, 2)))

    monkeypatch.setattr(transcript, "load_recogniser", lambda _: lambda it: f"{len(it) / RATE_HZ:.1f}" * (len(it) > 0))
    names, folder = {"1": "Bob", "2": "Ada", "3": "Cat"}, tmp_path / "export"

    async def written() -> list[Caption]:
        reading = transcript.Transcript(None, (captions := list[Caption]()).append)
        async for kept in saved():
            reading.receive(kept.frame)
        reading.close()
        return sorted(captions)

    asyncio.run(export("aspen", Span(STARTED_AT, STARTED_AT + 15), saved(), folder, names, Talkers(), written))
    lines = re.findall(r"<v (.*)>(.*)", (folder / "transcript.vtt").read_text())
    assert {name for name, _ in lines} == {SOMEONE}
    assert 12 < sum(float(seconds) for _, seconds in lines) < 16
    assert {turn.split()[7] for turn in (folder / "turns.rttm").read_text().splitlines()} == {SOMEONE}


def test_a_transcript_gives_its_recogniser_no_empty_phrase_in_place_of_a_copy(monkeypatch: pytest.MonkeyPatch) -> None:
    lengths = list[int]()

    def transcribe(samples: Samples) -> str:
        lengths.append(len(samples))
        return "words"

    monkeypatch.setattr(transcript, "load_recogniser", lambda _: transcribe)
    written = transcript.Transcript(None)
    for frame in fetched_in_turn(*(gain * voice(14) for gain in (0.6, 1.0, 1.1))):
        written.receive(frame)
    written.close()
    assert min(lengths) > 0


@pytest.mark.slow
def test_live_captions_have_an_outages_words_once_though_streams_catch_up_one_after_another() -> None:
    captions = final_captions(fetched_in_turn(*(gain * voice(35) for gain in (0.6, 1.0, 1.1))))
    assert not any(it.sure for it in captions)
    assert 33 < sum(it.end - it.start for it in captions) < 37


def test_two_people_who_spoke_at_once_in_an_outage_are_both_captioned() -> None:
    captions = final_captions(fetched_in_turn(voice(20), voice(20, from_s=21)))
    for stream in "12":
        assert sum(it.end - it.start for it in captions if it.stream == stream) > 19


@pytest.mark.parametrize("is_live", [True, False])
@pytest.mark.parametrize(
    ("recognised", "shown"),
    [
        ("he thought of that heroic, We were all going direct to heaven", "We were all going direct to heaven"),
        ("He thought we were all going direct to heaven", "He thought we were all going direct to heaven"),
        ("We were all going direct to heaven, he thought of", "We were all going direct to heaven, he thought of"),
    ],
)
def test_words_from_before_a_second_person_joined_in_are_not_shown_again_with_theirs(
    recognised: str, shown: str, is_live: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Two words alike may be the second person's own, and so may any that they say at another moment."""
    monkeypatch.setattr(attribution, "_SAME_LEAD", 1)  # as among echoes, where the sound does not show the repeat
    first, second = voice(7), 3 * voice(7, from_s=21)
    second[: 2 * RATE_HZ] = 0
    frames, captions = fetched_in_turn(first, first + second), list[Caption]()
    sentence = "He thought of that heroic day, and of all that came after it."

    def transcribe(samples: Samples) -> str:
        return recognised if samples.std() > 1.5 * first.std() else sentence

    async def events() -> AsyncIterator[Frame]:
        for frame in frames:
            yield frame

    if is_live:
        asyncio.run(caption(events(), transcribe, captions.append))
    else:
        monkeypatch.setattr(transcript, "load_recogniser", lambda _: transcribe)
        written = transcript.Transcript(None, captions.append)
        for frame in frames:
            written.receive(frame)
        written.close()
    assert [it.text for it in captions if it.final and it.text] == [sentence, shown]


def test_a_second_persons_phrase_begins_where_they_joined_in() -> None:
    first, second = voice(7), 3 * voice(7, from_s=21)
    second[: 2 * RATE_HZ] = 0
    again = [it for it in final_captions(fetched_in_turn(first, first + second)) if it.stream == "2"]
    assert STARTED_AT + 1.3 < again[0].start < STARTED_AT + 2.1 and again[-1].end > STARTED_AT + 6.5


def test_words_that_the_first_stream_to_catch_up_could_not_give_come_from_the_next() -> None:
    captions = final_captions(fetched_in_turn(0.6 * voice(35), voice(35)), unintelligible="1")
    assert sum(it.end - it.start for it in captions) > 33


_TOO_ALIKE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="O143: their balance hardly swings")


@pytest.mark.parametrize("crosstalk", [0.3, 0.5, pytest.param(0.7, marks=_TOO_ALIKE)])
def test_two_people_who_spoke_at_once_are_both_captioned_though_each_microphone_hears_both(crosstalk: float) -> None:
    first, second = voice(7), voice(7, from_s=21)
    captions = final_captions(fetched_in_turn(first + crosstalk * second, second + crosstalk * first))
    for stream in "12":
        assert sum(it.end - it.start for it in captions if it.stream == stream) > 6
