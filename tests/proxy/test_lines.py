"""Which lines a transcript has, and which sound is still owed to it, after splits, takeovers and missed mutes."""

import asyncio
import math
from dataclasses import replace
from itertools import permutations

import pytest

from micmesh.client.lines import Caption, Renaming, Word
from micmesh.events import Frame
from micmesh.orders.verdict import FRAME_S
from micmesh.proxy.captions.board import CaptionBoard
from micmesh.proxy.transcripts.index import terms_of
from micmesh.proxy.transcripts.lines import Correction, is_served, read_of
from micmesh.proxy.transcripts.run import Run
from micmesh.proxy.transcripts.script import Script
from tests.proxy.earlier import labelled_view
from tests.proxy.virtual_venue import VirtualVenue


def frames(stream, seqs):
    return [Frame("aspen", stream, it, 1, (1,), (), 1, False, False, 1024, "", at(it), at(it), b"") for it in seqs]


def at(seq):
    return 1000 + seq * FRAME_S


def heard(run, text, first, stop, stream="7-1-a"):
    for frame in frames(stream, range(first, stop)):
        run.note(frame)
    return run.line_of(Caption(at(first), at(stop), "7-1-a", text, True, "7-1-a", id=text))


def script_of(*texts):
    (script := Script()).add(texts)
    return script


def test_both_sides_of_a_split_give_one_reading_in_any_order_and_what_only_the_other_had_is_owed():
    one, other = sorted((Run({}), Run({})), key=lambda it: next(it._ids))
    first, second = heard(one, "one side", 0, 50), heard(other, "the other", 30, 80, "7-2-a")
    for texts in permutations([first.packed(), second.packed()]):
        assert [it.text for it in script_of(*texts).lines] == ["one side"]
        assert [at(it) in read_of("7-2-a", script_of(*texts).read) for it in (49, 50)] == [True, False]
    corrected = Correction(second.id, "text", "staff's").packed(1, second.sources)
    assert [it.text for it in script_of(corrected, first.packed(), second.packed()).lines] == ["staff's"]
    (board := CaptionBoard()).add(first)
    board.add(second)
    assert b"the other" not in board.tick(labelled_view("a"))


def test_a_line_names_the_frames_on_both_sides_of_a_takeover_and_every_other_frame_is_in_a_silence():
    run = Run({})
    for frame in [*frames("7-1-a", range(40)), *frames("7-2-a", range(30, 90)), *frames("8-1-a", range(90))]:
        run.note(frame)
    line = run.line_of(Caption(at(10.5), at(59.5), "7-1-a", "words", True, "7-1-a"))
    assert line.sources == (("7-1-a", at(10), at(39)), ("7-2-a", at(30), at(59)))
    silences = [it.sources[0] for it in run.silences(math.inf)]
    assert silences == [("7-1-a", at(0), at(9)), ("7-2-a", at(60), at(89)), ("8-1-a", at(0), at(89))]


def test_staffs_talker_stands_against_a_later_renaming_by_the_voice_until_it_is_undone():
    line = heard(run := Run({}), "words", 0, 50)
    texts = [line.packed(), *(it.packed() for it in run.renamed(Renaming("words", "8-1-a")))]
    for version, (voice, speaker) in enumerate([("9-1-a", "9-1-a"), (None, "8-1-a")]):
        texts.insert(0, Correction(line.id, "voice", voice).packed(version, line.sources))
        assert [it.speaker for it in script_of(*texts).lines] == [speaker]


def test_a_lost_lines_marker_empties_what_is_read_again_from_its_frames_and_no_neighbour():
    lost, run = heard(Run({}), "a slander", 20, 70), Run({})
    others = heard(run, "before", 0, 20), heard(run, "slander", 50, 70), heard(run, "after", 70, 90)
    texts = [it.packed() for it in (*others, replace(others[1], id="b-1", stream="8-1-a", text="another's"))]
    for version, (value, left) in enumerate([("a remark", ""), (None, "slander")]):
        texts.append(marker := Correction(lost.id, "text", value).marker(version, lost.sources))
        assert {it.text for it in script_of(*texts).lines} == {"before", left, "another's", "after"}
        assert b"remark" not in marker.body


def test_a_line_is_served_exactly_when_all_its_frames_are_as_after_a_mute_that_the_gateway_missed(tmp_path):
    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        venue.gateway_answers, venue.room.archive_is_up = False, False
        await asyncio.gather(venue.speak("702"), mute_soon())
        await venue.speak("703")
        verdicts, served = venue.orders.verdicts, {}
        for stream in map(venue.id_of, ("701", "702", "703")):
            its, run = [it for it in venue.room.history if isinstance(it, Frame) and it.stream == stream], Run({})
            for frame in its:
                run.note(frame)
                place = frame.captured_at
                assert (place in verdicts.unserved(stream, place, place)) == bool(verdicts.of(stream, place))
            line = run.line_of(Caption(its[0].captured_at, its[-1].captured_at, stream, "words", True, stream))
            served[venue.short(stream)] = is_served(line.packed(), verdicts, 0, meeting)
        return served

    async def mute_soon():
        await asyncio.sleep(0.6)
        await venue.switch("mute")

    venue = VirtualVenue(tmp_path)
    assert venue.play(story) == {"701": True, "702": False, "703": False}


@pytest.mark.parametrize(
    ("said", "asked", "is_found"),
    [
        ("Seán's café.", "CAFE sean", True),
        ("予算案を承認", "承認", True),
        ("予算案を承認", "認承", False),
        ("नमस्ते जी", "नमस्ते", True),
    ],
)
def test_words_are_found_in_any_script(said, asked, is_found):
    assert (terms_of(asked) <= terms_of(said)) == is_found


def test_the_words_times_are_stored_for_subtitles_and_a_corrected_word_has_those_that_it_replaces():
    line = replace(heard(Run({}), "one", 0, 50), words=(Word(at(1), at(9), "one"),))
    (script := Script(is_timed=True)).add([line.packed()])
    assert script.lines == [line] and script_of(line.packed()).lines == [replace(line, words=())]
    script.add([Correction(line.id, "text", "two").packed(1, line.sources)])
    assert script.lines == [replace(line, text="two", words=(Word(line.words[0].start, line.words[-1].end, "two"),))]


@pytest.mark.parametrize("damage", [{"start": math.inf}, {"end": math.nan}, {"text": "a" * 99_999}, {"stream": 7}])
def test_a_stored_text_that_no_recogniser_could_have_made_is_no_line(damage):
    assert script_of(replace(heard(Run({}), "one", 0, 50), **damage).packed()).lines == []
