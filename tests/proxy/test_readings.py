"""A correction belongs to the sound, whichever reading it was made on. Only the final recogniser makes sound read."""

import asyncio
import json
import math
import random
from dataclasses import replace
from io import BytesIO
from itertools import count

import pytest

from micmesh.archive.stores import Servers
from micmesh.archive.tiers.texts import hour_of
from micmesh.client import Client
from micmesh.client.asr.engine import NoAnswerError, Reading, evenly_timed
from micmesh.client.asr.passes import Passes
from micmesh.client.captioner import Captioner
from micmesh.client.lines import Caption, Vocabulary
from micmesh.proxy.captions.board import CaptionBoard
from micmesh.proxy.transcripts.lines import Correction, read_of
from micmesh.proxy.transcripts.run import Run
from tests.client.test_unjudged_sound import fetched_in_turn
from tests.proxy.earlier import labelled_view
from tests.proxy.talking_venue import SECRET, eventually, hall, servers
from tests.proxy.test_lines import at, heard, script_of
from tests.proxy.test_transcripts import HEARD
from tests.speech import frames_of, voice

__all__ = ["hall", "servers"]

MEETING = labelled_view("a")


def line(run, text, first, stop):
    return replace(heard(Run({}), text, first, stop), id=f"{run}-{first}")


def edit(it, field, value, version):
    correction = Correction(it.id, field, value)
    return correction.packed(version, it.sources), correction.marker(version, it.sources)


def again(*lines):
    return [Correction(it.id, "again", None).packed(0, it.sources) for it in lines]


def read_into(script, frames, passes, languages=("en",)):
    run = Run(script.read)
    captioner = Captioner(run.is_read, lambda: Vocabulary(languages), run.is_worded)
    for frame in frames:
        run.note(frame)
        captioner.receive(frame)
    captioner.close()
    lines = [run.line_of(it) for it in captioner.finals(passes) if isinstance(it, Caption)]
    script.add(it.packed() for it in [*lines, *run.silences(math.inf)] if it.sources)
    return [it.text for it in script.lines if it.text]


def shown(board):
    board.tick(MEETING)
    return [it[2] for it in json.loads(board.snapshot())["lines"]]


@pytest.mark.parametrize("seed", range(20))
def test_each_field_has_the_latest_correction_of_any_reading(seed):
    draw = random.Random(seed)
    readings = [line(run, "heard", draw.randrange(3), 50 + draw.randrange(3)) for run in "abc"]
    texts, latest = [*(it.packed() for it in readings), *again(*readings[:2])], {"text": None, "voice": None}
    for version in range(1, 12):
        field = draw.choice(["text", "voice"])
        latest[field] = draw.choice([None, "", f"{version}-1-a"])
        texts += edit(draw.choice(readings), field, latest[field], version)
        draw.shuffle(texts)
        wanted = "heard" if latest["text"] is None else latest["text"], latest["voice"] or ""
        assert [(it.text, it.voice) for it in script_of(*texts).lines] == [wanted]


def test_words_that_are_taken_out_of_a_part_leave_an_earlier_correction_of_the_whole():
    whole, secret, rest = line("a", "secret rest", 0, 100), line("b", "secret", 0, 40), line("b", "rest", 40, 100)
    edits = *edit(whole, "text", "Secret, rest.", 1), *edit(secret, "text", "", 2)
    script = script_of(whole.packed(), secret.packed(), rest.packed(), *edits)
    assert [it.text for it in script.lines] == ["", ""]
    script.add(edit(rest, "text", None, 3))
    assert [it.text for it in script.lines] == ["", "rest"]


def test_what_was_given_back_stays_back_in_a_new_reading_and_no_more_than_that():
    lost, one, other = line("a", "lost", 0, 150), line("b", "one", 0, 50), line("b", "other", 100, 150)
    texts = [
        edit(lost, "text", "", 1)[1],
        one.packed(),
        other.packed(),
        *edit(one, "text", None, 2),
        *again(one, other),
    ]
    anew = line("c", "one anew", 0, 52), line("c", "other anew", 100, 150)
    assert [it.text for it in script_of(*texts, *(it.packed() for it in anew)).lines] == ["one anew", ""]
    assert [it.text for it in script_of(*texts, line("c", "both", 0, 150).packed()).lines] == [""]


def test_an_outages_words_that_were_taken_out_are_not_read_from_another_stream():
    frames, numbers = fetched_in_turn(*(gain * voice(14) for gain in (0.6, 1.0, 1.1))), count()
    passes, script = Passes.of(lambda _: f"phrase{next(numbers)}"), script_of()
    before = read_into(script, frames, passes)
    script.add(edit(secret := script.lines[0], "text", "", 1))
    for _ in range(2):
        script.add(again(*script.heard.values()))
        assert len(read_into(script, frames, passes)) == len(before) - 1 > 0
        assert all(it.start > secret.end - 0.3 for it in script.lines if it.text)
        assert all(it.captured_at in read_of(it.stream, script.read) for it in frames)


@pytest.mark.parametrize("is_interleaved", [False, True])
@pytest.mark.parametrize("case", ["the same words", "the first gave none", "another person's"])
def test_a_second_run_gives_unjudged_words_of_another_stream_only_if_the_first_has_not(case, is_interleaved):
    """A captioner has died between a talker's stream and a nameless one, which is nearer and has the first words."""
    other = voice(3, from_s=21 * (case == "another person's"))
    frames, script = fetched_in_turn(0.6 * voice(6), other), script_of()
    first = Passes.of(lambda _: "first" * (case != "the first gave none"))
    before = read_into(script, [it for it in frames if it.stream == "1"], first)
    frames.sort(key=lambda it: it.captured_at * is_interleaved)
    after = read_into(script, frames, Passes.of(lambda it: "second" * (len(it) > 0)))
    assert sorted(after) == before + ["second"] * (case != "the same words")
    assert all(it.captured_at in read_of(it.stream, script.read) for it in frames)


def test_nor_does_it_if_the_other_stream_comes_first():
    frames, script = fetched_in_turn(0.6 * voice(6), voice(3)), script_of()
    before = read_into(script, [it for it in frames if it.stream == "1"], Passes.of(lambda _: "first"))
    run = Run(script.read)
    captioner, passes = Captioner(run.is_read, is_worded=run.is_worded), Passes.of(lambda it: "second" * (len(it) > 0))
    for frame in (it for it in frames if it.stream == "2"):
        run.note(frame)
        captioner.receive(frame)
    captioner.close()
    assert before and not any(it.text for it in captioner.finals(passes) if isinstance(it, Caption))


@pytest.mark.parametrize("is_another_persons", [False, True])
def test_what_it_has_postponed_is_read_later_and_gives_words_only_if_they_are_new(is_another_persons):
    frames, script = fetched_in_turn(0.6 * voice(6), voice(3, from_s=21 * is_another_persons)), script_of()
    before = read_into(script, [it for it in frames if it.stream == "1"], Passes.of(lambda _: "first"))
    second = Passes.of(lambda it: "second" * (len(it) > 0))
    assert read_into(script, [it for it in frames if it.stream == "2"], second) == before
    after = read_into(script, sorted(frames, key=lambda it: it.captured_at), second)
    assert sorted(after) == before + ["second"] * is_another_persons


@pytest.mark.parametrize("is_another_persons", [False, True])
def test_of_two_runs_at_once_the_later_ones_unjudged_line_is_read_again_beside_the_others(is_another_persons):
    frames = fetched_in_turn(0.6 * voice(6), voice(3, from_s=21 * is_another_persons))
    script, other = script_of(), script_of()
    before = read_into(script, [it for it in frames if it.stream == "1"], Passes.of(lambda _: "first"))
    second = Passes.of(lambda it: "second" * (len(it) > 0))
    assert read_into(other, [it for it in frames if it.stream == "2"], second) == ["second"]
    script.add(map(other.text_of, other.heard))
    assert sorted(it.text for it in script.lines) == [*before, "second"], "its sound may never be read again"
    after = read_into(script, sorted(frames, key=lambda it: it.captured_at), second)
    assert sorted(after) == before + ["second"] * is_another_persons
    assert not any(it.provisional for it in script.lines)
    assert all(it.captured_at in read_of(it.stream, script.read) for it in frames)


def away(_):
    raise NoAnswerError


def giving(*words):
    return lambda it: Reading(evenly_timed(words, 0, it.seconds))


@pytest.mark.parametrize("final", [["final"], []])
@pytest.mark.parametrize(
    ("passes", "meanwhile"),
    [
        (Passes(giving(), away), []),
        (Passes(giving("draft"), away), ["draft"]),
        (Passes(giving(), giving("nonsense"), is_multilingual=False), ["nonsense"]),
    ],
)
def test_sound_is_owed_until_a_final_recogniser_that_knows_its_languages_has_read_it(passes, meanwhile, final):
    frames, script = frames_of("1", voice(3)), script_of()
    assert read_into(script, frames, passes, ("en", "de")) == meanwhile
    assert read_into(script, frames, Passes(giving(), giving(*final)), ("en", "de")) == final
    assert all(it.captured_at in read_of("1", script.read) for it in frames)


@pytest.mark.slow
def test_a_transcript_is_lacking_while_the_recognisers_server_is_away(hall):
    async def story():
        async with hall.running():
            async with hall.proxy(recogniser="tests.proxy.recognisers:Away") as url:
                await hall.open(client := Client(url, SECRET), languages=["de"])
                await hall.say("701")
                await hall.close(client)

                async def finished():
                    it = await client.request("GET", *hall.meeting, "transcript")
                    return (it["whole"] or it["lacking"]) and it

                assert not (await eventually(finished))["whole"]
                await client.download(file := BytesIO(), *hall.meeting, "export", files="streams")
                assert b"The transcript lacks words" in file.getvalue()
            async with hall.proxy() as url:
                assert [it["text"] for it in await hall.transcript(Client(url, SECRET))] == [HEARD]

    asyncio.run(story())


def test_a_correction_reaches_a_screen_that_has_another_reading():
    own, stored, board = line("b", "a secret", 0, 50), line("a", "the secret", 1, 50), CaptionBoard()
    board.add(own)
    assert shown(board) == ["a secret"]
    for text in ("", "a remark", ""):
        board.revise(replace(stored, text=text), is_correction=True)
        assert shown(board) == [text] * bool(text)
    board.add(line("c", "a late secret", 0, 50))
    assert shown(board) == []


def test_a_screen_has_one_reading_of_what_it_recalls():
    (board := CaptionBoard()).add(line("b", "mine", 0, 50))
    board.tick(MEETING)
    board.recall([line("a", "theirs", 1, 50), line("a", "more", 60, 90)])
    assert shown(board) == ["mine", "more"]


def test_a_restart_does_not_bring_back_the_edition_from_before_a_correction():
    secret, editions = line("a", "a secret", 0, 50), []
    for text in (secret.text, "", ""):
        (board := CaptionBoard()).recall([stored := replace(secret, text=text)])
        if not text:
            board.revise(stored, is_correction=True)
        editions.append(json.loads(board.tick(MEETING))["edition"])
    assert editions[0] != editions[1] == editions[2]


def test_a_draft_whose_line_came_under_a_later_id_of_its_stream_is_no_second_line():
    final, board = replace(line("a", "the whole line", 0, 50), stream="7-2-a"), CaptionBoard()
    board.add(replace(final, stream="7-1-a", text="the whole", final=False, end=at(30), sources=()))
    board.tick(MEETING)
    board.add(final)
    assert [shown(board) for _ in range(120)][-1] == ["the whole line"]
    assert not json.loads(board.snapshot())["drafts"]


@pytest.mark.slow
def test_a_correction_outbids_an_earlier_one_from_a_clock_that_is_ahead(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            (it,), archive = await hall.transcript(client), Servers(hall.servers.urls, hall.servers.token)
            await hall.transcript(client)  # which the proxy then keeps in memory
            (text,) = [text for text in await archive.texts(hall.name, hour_of(it["start"])) if text.key == it["id"]]
            ahead = Correction(it["id"], "text", "earlier").packed(int(1000 * (it["start"] + 3600)), text.sources)
            await archive.add_texts(hall.name, [ahead])
            await client.request("PATCH", *hall.meeting, "transcript", it["id"], body={"text": "later"})
            return script_of(*await archive.texts(hall.name, text.hour)).lines

    assert [it.text for it in asyncio.run(story())] == ["later"]


@pytest.mark.slow
def test_a_search_is_not_whole_while_sound_is_owed_and_has_that_read(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            path = *hall.meeting, "transcript", (await hall.transcript(client))[0]["id"]
            await client.request("PATCH", *path, body={"text": "corrected"})
            await client.request("POST", *hall.meeting, "transcript")
            await hall.transcript(client)
            await client.request("PATCH", *path, body={"text": None})  # and nobody reads the transcript again

            async def whole():
                it = await client.request("GET", "transcripts", q="seconds")
                return it["whole"] and it

            return (await eventually(whole))["meetings"]

    assert asyncio.run(story())


@pytest.mark.parametrize("seed", range(30))
def test_a_screen_follows_the_transcript_through_any_corrections_of_two_readings(seed):
    chance, readings = random.Random(seed), [line("a", "first", 0, 50), line("b", "second", 1, 49)]
    script, board, screen = script_of(*(it.packed() for it in readings)), CaptionBoard(), []
    board.add(chance.choice(readings))
    for version in range(1, 12):
        for turn in range(chance.randint(1, 2)):
            script.add(edit(chance.choice(readings), "text", chance.choice(["x", "y", "", None]), 2 * version + turn))
            for it in script.edited:
                board.revise(it, is_correction=True)
        message = json.loads(board.tick(MEETING) or b"{}")
        screen = screen * ("reset" not in message) + message.get("lines", [])
        for old, new in message.get("revised", []):
            screen = [new if it == old else it for it in screen if it[2]]
        assert [it[2] for it in screen if it[2]] == [it.text for it in script.lines if it.text]
