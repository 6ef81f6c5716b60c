"""What the reference promises of the client, the captioner and their files, where no other test looks."""

import asyncio
import json
import socket
from contextlib import aclosing

import numpy as np
import pytest
import soundfile

from micmesh.archive.deliverable.wishes import Deliverable
from micmesh.archive.export import export
from micmesh.archive.spans import Kept, Span
from micmesh.client import Client, live
from micmesh.client.asr import load_recogniser
from micmesh.client.asr.engine import Reading, Request, evenly_timed
from micmesh.client.asr.passes import Passes
from micmesh.client.captioner import Captioner
from micmesh.client.lines import Caption, Vocabulary
from micmesh.common import InputError
from micmesh.events import RATE_HZ, Frame, Saved, Talkers
from micmesh.proxy.access.log import AccessLog
from micmesh.proxy.transcripts.script import Script
from tests.cable import cable
from tests.gateway.scripted_room import ScriptedRoom, free_access, until_connected, venue
from tests.proxy.test_readings import giving, read_into
from tests.speech import STARTED_AT, frames_of, voice


async def next_seq(events):
    return await anext(it.seq async for it in events if isinstance(it, Frame))


@pytest.mark.parametrize(
    ("fault", "present", "expected"),
    [("cut", False, 1), ("cut", True, 11), pytest.param("lose_power", False, 1, marks=pytest.mark.slow)],
)
def test_after_a_break_only_a_player_skips_what_it_has_missed(fault, present, expected):
    async def story():
        async with (room := ScriptedRoom()).serving(access := free_access()), cable(access.port) as network:
            room.begin("1")
            room.advance(400)  # a young stream is given from its start
            async with aclosing(Client(network.url).events("aspen", present=present)) as events:
                first = asyncio.create_task(next_seq(events))
                await until_connected(room)
                room.advance()
                assert await first == 400
                getattr(network, fault)()
                following = asyncio.create_task(next_seq(events))
                while fault == "cut" and room.monitor.clients:
                    await asyncio.sleep(0.01)
                room.advance(10)
                network.mend()
                await until_connected(room)
                room.advance()
                return await following - 400

    assert asyncio.run(story()) == expected


def test_a_client_can_begin_some_seconds_back():
    async def story():
        async with (room := ScriptedRoom()).serving(access := free_access()):
            room.begin("1")
            room.advance(600)
            async with aclosing(Client(access.url).events("aspen", back_s=6.4)) as events:
                first = asyncio.create_task(next_seq(events))
                await until_connected(room)
                room.advance()
                return await first

    assert asyncio.run(story()) == pytest.approx(500, abs=2)


@pytest.mark.parametrize("wrong", ["room", "token", "address"])
def test_a_wrong_room_token_or_address_is_an_error(wrong, monkeypatch):
    assert live._FIRST_CONTACT_S <= 5
    monkeypatch.setattr(live, "_FIRST_CONTACT_S", 0.1 if wrong == "address" else 1000)

    async def story():
        async with venue(ScriptedRoom(), "sesame") as access:
            given = {"room": "aspen", "token": "sesame", "address": access.url}
            given[wrong] = free_access().url if wrong == "address" else "oak"
            with pytest.raises(InputError):
                await anext(Client(given["address"], given["token"]).events(given["room"]))

    asyncio.run(story())


def test_running_captions_follow_new_languages_from_the_next_phrase_on():
    def name_the_language(request):
        return Reading(evenly_timed(request.languages, 0, request.seconds), request.languages[0])

    spoken, said = ["en"], []
    captioner = Captioner(vocabulary=lambda: Vocabulary(tuple(spoken)))
    frames = [*frames_of("1", np.tile(np.append(voice(2), np.zeros(3 * RATE_HZ, np.float32)), 2))]
    for language, half in ("en", frames[: len(frames) // 2]), ("de", frames[len(frames) // 2 :]):
        spoken[:] = [language]
        for frame in half:
            captioner.receive(frame)
        said += captioner.finals(Passes(name_the_language, name_the_language))
    assert [it.text for it in said if isinstance(it, Caption) and it.final] == ["en", "de"]


@pytest.mark.slow
def test_the_built_in_recogniser_opens_no_connection(monkeypatch):
    monkeypatch.setattr(socket.socket, "connect", lambda _, address: pytest.fail(f"it connects to {address}"))
    passes = Passes.of(load_recogniser("moonshine"))
    assert isinstance(passes.final(Request(voice(2))), Reading) and passes.hear(Request(voice(2)))


def test_no_voiceprint_is_stored_with_a_line():
    def stored_bytes(voiceprint):
        passes = Passes(giving("aye"), giving("aye"), voiceprint=lambda _: voiceprint)
        assert read_into(script := Script(), frames_of("1", voice(3)), passes) == ["aye"]  # noqa: RUF018
        return sum(len(script.text_of(id).body) for id in script.heard)

    assert stored_bytes(np.random.default_rng(0).normal(size=192)) == stored_bytes(None)


def test_a_persons_wav_is_muted_between_their_turns(tmp_path):
    async def saved():
        tone = 0.1 * np.sin(np.arange(8 * RATE_HZ, dtype=np.float32))
        turn, rest = ([*frames_of("1", tone, active=it)] for it in (1.0, 0.0))
        for frame in turn[:32] + rest[32:]:
            yield Kept(frame, Saved("aspen", "1", frame.seq, frame.digest, (1, 2)))

    span, out = Span(STARTED_AT, STARTED_AT + 8), tmp_path / "out"
    asyncio.run(export("aspen", span, saved(), out, {"1": "Ada"}, Talkers(), deliverable=Deliverable("Board")))
    sound, rate_hz = soundfile.read(out / "Board/Ada.wav")
    assert sound[:rate_hz].std() > 0.05 and not sound[5 * rate_hz : 7 * rate_hz].any() and len(sound) > 7 * rate_hz


@pytest.mark.parametrize("way", ["renamed", "copied and emptied"])
def test_the_access_log_can_be_rotated_in_the_middle_of_a_change(tmp_path, way):
    log, old = AccessLog(path := tmp_path / "access.jsonl"), tmp_path / "access.1"
    log.write("Ada", "open")
    log.draft(1, "Ada", "erase")
    asyncio.run(log.await_writes())
    path.rename(old) if way == "renamed" else (old.write_bytes(path.read_bytes()), path.write_bytes(b""))
    log.write("Ada", "erase", 1)
    asyncio.run(log.await_writes())
    assert [json.loads(it.read_text())["did"] for it in (old, path)] == ["open", "erase"]
    assert path.stat().st_mode & 0o777 == 0o600
