"""Whisper, where its models come from, a server for the final pass, the voice detector and the word list."""

import email
import io
import json
import os
import socket
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import groupby
from pathlib import Path

import httpx
import numpy as np
import pytest
import soundfile

from micmesh.client.asr import Passes, built_in, load_recogniser, models, server, whisper
from micmesh.client.asr.engine import Reading, Request, before_a_loop, evenly_timed, split_words
from micmesh.client.asr.models import fetch
from micmesh.client.asr.spelling import respelt
from micmesh.common import RATE_HZ, InputError
from tests.isolation import online
from tests.speech import voice

TINY = "openai/whisper-tiny"


def text_of(heard):
    return "".join(it.text for it in heard.reading.words).strip()


@pytest.fixture(autouse=True)
def no_hub(tmp_path, monkeypatch):
    def fail(*_, **__):
        raise OSError("no network")

    monkeypatch.setenv("MICMESH_MODELS", str(tmp_path / "models"))
    monkeypatch.delenv("MICMESH_RECOGNISER")
    monkeypatch.setattr(models, "fetch", fail)


@pytest.fixture
def service():
    """Answers every request with its `answer`, and keeps the forms that were posted."""

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_response(web.answer[0])
            self.end_headers()

        def do_POST(self):
            head = f"Content-Type: {self.headers['Content-Type']}\r\n\r\n".encode()
            parts = email.message_from_bytes(head + self.rfile.read(int(self.headers["Content-Length"]))).get_payload()
            form = {it.get_param("name", header="Content-Disposition"): it.get_payload(decode=True) for it in parts}
            web.posted.append((self.path, self.headers["Authorization"], form))
            self.do_HEAD()
            self.wfile.write(web.answer[1].encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as web:
        web.answer, web.posted = (200, json.dumps({"text": " Guten\nTag <b>"})), []
        web.url = f"http://127.0.0.1:{web.server_port}"
        threading.Thread(target=web.serve_forever, args=(0.01,)).start()
        yield web
        web.shutdown()


@pytest.mark.slow
def test_whisper_from_a_folder_or_the_hub_reads_and_times_real_speech(tmp_path, monkeypatch):
    """It is one test, so that the smallest model is fetched once."""
    for name in ("HF_HUB_ETAG_TIMEOUT", "HF_HUB_DOWNLOAD_TIMEOUT"):  # the environment's may outlast the test's limit
        monkeypatch.setattr(models.constants, name, 30)
    try:
        with online():
            fetch(TINY, published := tmp_path / "my modèl")
    except (OSError, httpx.HTTPError) as error:
        pytest.skip(f"the hub is out of reach: {error}")
    speech = np.pad(voice(5), (2 * RATE_HZ, 0))
    heard = load_recogniser(str(published)).hear(Request(speech, ("de", "en", "ja")))
    assert "best of times" in text_of(heard) and heard.reading.language == "en"
    ends = [it.end for it in heard.reading.words]
    assert ends == sorted(ends) and heard.reading.words[0].start > 2 and 5 < ends[-1] <= 7

    for name, limit in ("_MOST_TOKENS_A_SECOND", {"en": 1}), ("_MOST_TOKENS", 16):  # as a script with long tokens meets
        with monkeypatch.context() as patch:
            patch.setattr(whisper, name, limit)
            words = load_recogniser(str(published)).hear(Request(voice(10))).reading.words
        text = "".join(word.text for word in words).lower()
        assert all(word in text for word in ("best", "worst", "foolishness", "belief")), text
        assert [word.end for word in words] == sorted(word.end for word in words) and words[-1].end > 8

    monkeypatch.setattr(models, "fetch", lambda _, folder: published.rename(folder))  # which works only once
    monkeypatch.setattr(built_in, "FINAL_MODEL", TINY)
    monkeypatch.setattr(built_in, "DRAFT_MODEL", TINY)
    passes, request = load_recogniser(), Request(voice(5), ("en", "fr"), is_draft=True)
    draft = passes.hear(request._replace(prefix=passes.draft(request).tokens[:4]), is_whole=False)
    assert text_of(draft).lower().count("best of times") == 1 and not passes.notice


@pytest.mark.slow
def test_with_no_model_english_goes_on_and_it_says_so(service):
    service.answer = 404, ""
    script = """from tests.client.test_recognisers import *
passes = load_recogniser()
print(json.dumps([passes.notice, *(text_of(passes.hear(Request(voice(5), (it,)))) for it in ("en", "de"))]))"""
    environment, root = os.environ | {"HF_ENDPOINT": service.url}, Path(__file__).parents[2]
    ran = subprocess.run([sys.executable, "-c", script], env=environment, cwd=root, capture_output=True, text=True)
    notice, english, german = json.loads(ran.stdout)
    assert "English only" in notice and notice in ran.stderr
    assert "best of times" in english and not german


@pytest.mark.parametrize("files", [(), ("model.bin", "tokenizer.json"), models._PUBLISHED])
def test_a_named_folder_with_no_good_model_is_an_error(tmp_path, files):
    for name in files:
        (tmp_path / name).write_text("{}")
    with pytest.raises(InputError, match="cannot load the Whisper model"):
        load_recogniser(str(tmp_path))


def test_a_reading_that_is_cut_is_made_again_in_parts_that_meet_in_pauses():
    def engine(request):
        """Each steady level is a word, and it gives up after three."""
        levels = [level for level, _ in groupby(request.samples.tolist()) if level]
        words = evenly_timed([f" {level:.0f}" for level in levels[:3]], 0, request.seconds)
        return Reading(words, "pa", is_cut=len(levels) > 3)

    samples = np.repeat([(number, number, 0) for number in range(1, 13)], RATE_HZ // 4).astype(np.float32)
    heard = Passes(engine, engine).hear(Request(samples, ("pa",)))
    assert text_of(heard) == "1 2 3 4 5 6 7 8 9 10 11 12" and not heard.is_provisional
    assert heard.reading.words[-1].end == pytest.approx(9)


def test_a_mistyped_folder_is_not_sought_on_the_hub():
    with pytest.raises(InputError, match="neither a folder"):
        load_recogniser("./no-such")


def test_a_server_does_the_final_pass_and_no_drafts(service, monkeypatch):
    monkeypatch.setenv("MICMESH_RECOGNISER_KEY", "sesame\n")
    passes = load_recogniser(f"{service.url}/v1#large")
    assert text_of(passes.hear(Request(voice(5), ("de",)))) == "Guten Tag <b>"
    assert "best of times" in text_of(passes.hear(Request(voice(4), is_draft=True), is_whole=False))
    path, authorisation, form = service.posted[-1]
    assert (path, authorisation) == ("/v1/audio/transcriptions", "Bearer sesame")
    assert (form["model"], form["language"]) == (b"large", b"de")
    sound, rate_hz = soundfile.read(io.BytesIO(form["file"]))
    assert rate_hz == RATE_HZ and np.corrcoef(sound, voice(5))[0, 1] > 0.999


@pytest.mark.parametrize("answer", [(500, ""), (429, ""), (200, "<html>"), (200, '{"text": 7}')])
def test_drafts_stand_while_a_server_fails(service, monkeypatch, answer):
    monkeypatch.setattr(server, "_REST_S", 1e6)
    passes, good = load_recogniser(service.url), service.answer
    service.answer = answer
    for _ in range(2):
        assert (heard := passes.hear(Request(voice(5)))).is_draft and "best of times" in text_of(heard)
    assert len(service.posted) == 2 and "server has failed" in passes.notice  # the first was at the start
    service.answer = good
    monkeypatch.setattr(server, "_REST_S", 0)
    assert text_of(passes.hear(Request(voice(5)))) == "Guten Tag <b>" and "server" not in passes.notice


def test_a_wrong_key_is_an_error_at_once_but_a_server_that_is_away_is_not(service, monkeypatch):
    service.answer = 401, ""
    with pytest.raises(InputError, match=r"401.*MICMESH_RECOGNISER_KEY"):
        load_recogniser(service.url)
    monkeypatch.setattr(server, "_ANSWERS_WITHIN_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        assert "server has failed" in load_recogniser(f"http://127.0.0.1:{frozen.getsockname()[1]}").notice


def test_only_speech_gets_past_the_voice_detector():
    random, times = np.random.default_rng(0), np.arange(3 * RATE_HZ) / RATE_HZ
    clap = random.normal(size=400) * np.exp(-np.arange(400) / 80)
    applause = np.convolve(random.random(len(times)) < 0.005, clap)
    chord = sum(np.sin(2 * np.pi * hz * times) for hz in (262, 330, 392))
    has_speech = load_recogniser("moonshine").has_speech
    assert [has_speech(np.float32(it)) for it in (applause, chord, voice(1, -65, from_s=1.5))] == [False, False, True]


@pytest.mark.parametrize(
    ("heard", "written"),
    [
        ('Ask "Okafur", please.', 'Ask "Okafor", please.'),
        ("Okafor's mic mesh will do.", "Okafor's micmesh will do."),
        ("in sao paulo in May", "in São Paulo in May"),
        ("an Okafor in the offer", "an Okafor in the offer"),
        ("Спасибо, Кузнецава!", "Спасибо, Кузнецова!"),
        ("वे सात बजे सोते हैं", "वे सात बजे सोते हैं"),  # two words have the consonants of a listed name
        ("मीनाक्षि।", "मीनाक्षी।"),
    ],
)
def test_near_misses_are_respelt_from_the_word_list(heard, written):
    common = {"ask", "please", "mic", "mesh", "will", "do", "in", "may", "an", "the", "offer"}.__contains__
    listed = "Okafor", "micmesh", "Will", "São Paulo", "Кузнецова", "सीता", "मीनाक्षी", " ", "?"
    words = respelt(evenly_timed(split_words(heard), 0, 1), listed, common, lambda _: 0.0)  # all sound alike
    assert "".join(it.text for it in words) == f" {written}"


def test_a_script_without_spaces_has_a_word_for_each_character():
    assert split_words("你好。 OK 好") == [" 你", "好。", " OK", " 好"]


@pytest.mark.parametrize(
    ("text", "kept"), [("xabcdabcdab", 5), ("xaaaaa", 2), ("xaaabab", 7), ("abcdabcde", 9), ("xababababa", 3)]
)
def test_a_loop_is_cut_after_its_first_turn(text, kept):
    assert before_a_loop(text) == kept
