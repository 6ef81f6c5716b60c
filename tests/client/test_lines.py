"""Drafts only grow, each line ends once, drafts stand when the final pass fails, and a line is named by its voice."""

import threading
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from micmesh.client import transcript
from micmesh.client.asr import Passes, load_recogniser
from micmesh.client.asr.engine import NoAnswerError, Reading, evenly_timed, split_words
from micmesh.client.captioner import Captioner
from micmesh.client.lines import Caption, Renaming, Vocabulary, final_lines
from micmesh.client.voices import Voices
from micmesh.common import RATE_HZ, InputError
from micmesh.events import SameTalker, Talkers
from tests.speech import STARTED_AT, frames_of, voice

WORD, GAP = 4800, 1600  # samples


def counting(words):
    """Each word is a burst whose level is its number, so any part of it can be read exactly."""
    levels = np.repeat(2000 + np.arange(words), WORD + GAP) / 32768
    return np.float32(levels * np.resize([1, -1] * (WORD // 2) + [0] * GAP, len(levels)))


def reader(letter):
    def read(request):
        levels, counts = np.unique(np.round(abs(request.samples) * 32768), return_counts=True)
        words = [f" {letter}{it - 2000:.0f}" for it in levels[(counts > WORD / 2) & (levels >= 2000)]]
        guess = [f" um{len(request.samples)}"] * (letter == "d")
        return Reading(evenly_timed(words + guess, 0, request.seconds), request.languages[0])

    return read


def played(frames, passes, final_s=0.0, vocabulary=Vocabulary):
    """Each caption and its time. A draft takes a frame to hear, and the final pass `final_s`."""
    captioner, running, given, now = Captioner(vocabulary=vocabulary), [], [], STARTED_AT
    for index in range(len(frames) + 2000):
        captioner.receive(frames[index]) if index < len(frames) else captioner.close()
        now += 0.064
        given += [(now, it) for at, task in running if at <= now for it in captioner.done(task, task.heard_by(passes))]
        running = [it for it in running if it[0] > now]
        while task := captioner.next_task(3):
            running.append((now + (0 if task.request.is_draft else final_s), task))
    assert captioner.settled_until == np.inf
    return given


def numbers(text):
    return [int(it[1:]) for it in text.split() if not it.startswith("um")]


@pytest.mark.parametrize("final_s", [0, 3])
def test_a_draft_only_grows_until_the_one_final_caption_with_its_id(final_s):
    lines = [it for _, it in played(frames_of("1", counting(80)), Passes(reader("d"), reader("f")), final_s)]
    for before, line in pairwise(lines):
        assert line.id != before.id if before.final else line.id == before.id
        assert before.final or line.final or line.text.startswith(before.text + " ")
    assert lines[-1].final and not any("um" in it.text for it in lines)
    assert " ".join(it.text for it in final_lines(lines)).split() == [f"f{it}" for it in range(80)]
    for line in final_lines(lines):
        assert line.language == "en" and "".join(it.text for it in line.words).strip() == line.text
        times = [line.start, *(at for it in line.words for at in (it.start, it.end)), line.end]
        assert times == sorted(times)


def test_a_talkers_next_words_do_not_wait_for_the_final_pass():
    given = played(frames_of("1", counting(80)), Passes(reader("d"), reader("f")), final_s=4)
    for word in range(77):
        shown_at = min(at for at, line in given if word in numbers(line.text))
        assert shown_at - (STARTED_AT + (word + 1) * (WORD + GAP) / RATE_HZ) < 1.3


def test_drafts_stand_when_the_final_pass_is_behind():
    given = played(frames_of("1", counting(300)), Passes(reader("d"), reader("f")), final_s=20)
    text = " ".join(it.text for _, it in given if it.final)
    assert "f" in text and "d" in text and len(set(numbers(text))) > 290 and len(numbers(text)) < 320
    assert max(at - it.end for at, it in given if at < STARTED_AT + 120) < 40  # and not ever more


def test_drafts_stand_when_the_final_pass_does_not_answer():
    def fail(_):
        raise NoAnswerError

    (line,) = final_lines(it for _, it in played(frames_of("1", counting(10)), Passes(reader("d"), fail)))
    assert numbers(line.text) == list(range(10))


def test_a_transcript_hears_one_talkers_phrases_side_by_side_and_gives_all_of_them_in_order(monkeypatch):
    later_was_heard, shown = threading.Event(), []

    def read(request):
        reading = reader("f")(request)
        if reading.words[0].text != " f0":
            later_was_heard.set()
        assert later_was_heard.wait(60)
        return reading

    monkeypatch.setattr(transcript, "load_recogniser", lambda _: Passes(reader("d"), read))
    written = transcript.Transcript(None, shown.append)
    for frame in frames_of("1", counting(1000)):  # more than may wait before drafts stand
        written.receive(frame)
    written.close()
    assert " ".join(it.text for it in shown).split() == [f"f{it}" for it in range(1000)]


def test_a_meetings_language_and_spellings_reach_its_lines():
    passes = Passes(reader("d"), lambda it: Reading(evenly_timed(split_words("Frau Okafur!"), 0, 1), it.languages[0]))
    passes = replace(passes, is_common=lambda it: it == "frau", judge=lambda *_: lambda _: 0.0)
    given = played(frames_of("1", counting(5)), passes, vocabulary=lambda: Vocabulary(("de",), ("Okafor",)))
    assert [(it.text, it.language) for _, it in given if it.final] == [("Frau Okafor!", "de")]


@pytest.mark.parametrize("fields", [[()], [("german",)], [("en",), ("word",) * 501], [("en",), ("a" * 61,)]])
def test_a_vocabulary_past_its_limits_is_refused(fields):
    with pytest.raises(InputError):
        Vocabulary(*fields)


def renamed(*lines, links=()):
    """Of lines that are each a stream, a person and seconds."""
    voices, news = Voices(Talkers(links)), []
    for index, (stream, person, seconds) in enumerate(lines):
        news.append(line := Caption(10 * index, 10 * index + seconds, stream, "so", True, stream, id=str(index)))
        news += voices.add(line, seconds * np.eye(4)[person])
    return news


def test_first_words_in_anothers_stream_are_renamed_once_their_talker_has_a_stream():
    news = renamed(("a", 0, 8), ("a", 1, 4), ("a", 0, 8), ("b", 1, 6))
    assert news[-1] == Renaming("1", "b")
    assert [(it.stream, it.speaker) for it in final_lines(news)] == [("a", "a"), ("a", "b"), ("a", "a"), ("b", "b")]


@pytest.mark.parametrize("odd", [("a", 2, 5), ("a", 1, 0.5), ("c", 1, 5)], ids=["a stranger", "too short", "linked"])
def test_a_line_keeps_its_name_without_good_reason(odd):
    news = renamed(("a", 0, 8), ("b", 1, 8), odd, links=[SameTalker("aspen", "c", "b")])
    assert not any(isinstance(it, Renaming) for it in news)


def test_the_speaker_net_tells_whose_line_it_is():
    high, pause = voice(12, from_s=12)[(np.arange(8 * RATE_HZ) * 1.5).astype(int)], np.zeros(2 * RATE_HZ, np.float32)
    frames = frames_of("2", np.concatenate([high[: 4 * RATE_HZ], pause]))
    frames += frames_of("1", np.concatenate([voice(5), pause, high[4 * RATE_HZ :]]), STARTED_AT + 6)
    passes = replace(Passes.of(lambda _: "words"), voiceprint=load_recogniser("moonshine").voiceprint)
    lines = final_lines(it for _, it in played(frames, passes))
    assert {it.speaker for it in lines if 6 <= it.start - STARTED_AT < 11} == {"1"}
    assert (lines[-1].stream, lines[-1].speaker) == ("1", "2")
