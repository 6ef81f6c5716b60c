"""Sound that no head has given to a talker is in one talker's file of an export (TK4, O312, Q604)."""

import asyncio
from pathlib import Path

import numpy as np
import pytest
import soundfile
from msgspec.structs import replace

from micmesh.archive.export import export
from micmesh.archive.spans import Kept, Span
from micmesh.events import SameTalker, Saved, Talkers
from micmesh.protocol.plan import nameless_id
from tests.speech import STARTED_AT, frames_of, voice

ADA, BOB = (voice(4.096, -30, from_s) for from_s in (1, 20))
NOISE = np.random.default_rng(0).normal(0, 0.003, len(BOB))
REMARK = str(nameless_id(1, 3))


def exported(folder: Path, *streams: list, links=()) -> dict[str, np.ndarray]:
    async def kept():
        for frame in (it for frames in streams for it in frames):
            yield Kept(frame, Saved("aspen", frame.stream, frame.seq, frame.digest, ()))

    names = {"1": "Ada", "2": "Ada" if links else "Bob"}
    asyncio.run(export("aspen", Span(STARTED_AT, STARTED_AT + 9), kept(), folder / "out", names, Talkers(links)))
    return {it.stem: soundfile.read(it)[0] for it in folder.glob("out/*.flac")}


def bare(stream: str, sound: np.ndarray) -> list:
    return frames_of(stream, sound, active=0.5, degraded=True)


def share(sound: np.ndarray, of: np.ndarray) -> float:
    return round(sound @ of / (of @ of), 1)


def test_speech_in_an_outage_is_only_in_the_file_of_the_nearest_microphone(tmp_path: Path) -> None:
    files = exported(tmp_path, bare("1", 0.4 * BOB + NOISE), bare("2", BOB + NOISE))
    assert [share(files[it], BOB) for it in ("talker-Ada", "talker-Bob", "mixdown", "1")] == [0, 1, 1.4, 0.4]


@pytest.mark.parametrize("links", [[], [SameTalker("aspen", "2", "1")]])
def test_two_who_speak_at_once_in_an_outage_both_stay_also_under_a_wrong_link(tmp_path: Path, links) -> None:
    files = exported(tmp_path, bare("1", 0.5 * ADA + 0.2 * BOB), bare("2", BOB + 0.1 * ADA), links=links)
    both = files["talker-Ada"] + files.get("talker-Bob", 0)
    assert share(both, ADA) >= 0.5 and share(both, BOB) >= 1


def test_a_jam_that_two_linked_streams_have_is_heard_once(tmp_path: Path) -> None:
    files = exported(tmp_path, bare("1", 0.9 * ADA), bare("2", ADA), links=[SameTalker("aspen", "2", "1")])
    assert share(files["talker-Ada"], ADA) == 1


@pytest.mark.parametrize(("active", "is_hers"), [(0.45, False), (0.9, True)])
def test_a_nameless_remark_is_not_also_in_the_file_of_one_whose_head_half_took_it(tmp_path, active, is_hers) -> None:
    files = exported(tmp_path, [replace(it, active=active) for it in frames_of("1", BOB)], bare(REMARK, BOB))
    assert (share(files["talker-Ada"], BOB), share(files["talker-Someone"], BOB)) == (is_hers, 1)


def test_a_more_sensitive_microphone_is_not_taken_for_a_nearer_one(tmp_path: Path) -> None:
    files = exported(tmp_path, bare("1", ADA + NOISE), bare("2", 4 * (0.5 * ADA + NOISE)))
    assert share(files["talker-Ada"], ADA) == 1


def test_an_outage_in_a_talkers_own_turn_stays_in_their_file(tmp_path: Path) -> None:
    hers = [replace(it, active=0.9) if it.seq < 8 else it for it in bare("1", 0.4 * ADA + NOISE)]
    assert share(exported(tmp_path, hers, bare("2", ADA + NOISE))["talker-Ada"], ADA) == 0.4


def test_a_nameless_interjection_lacks_the_talker_whom_it_interrupts(tmp_path: Path) -> None:
    files = exported(tmp_path, frames_of("1", ADA), bare(REMARK, BOB + 0.4 * ADA))
    assert share(files["talker-Someone"], ADA) < 0.1
    assert share(files["talker-Someone"], BOB) >= 0.8 and share(files["mixdown"], BOB) == share(files[REMARK], BOB) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TK4: neither microphone is clearly the nearer")
def test_speech_in_an_outage_is_in_one_file_though_two_microphones_are_about_as_near(tmp_path: Path) -> None:
    files = exported(tmp_path, bare("1", 0.8 * BOB + NOISE), bare("2", BOB + NOISE))
    assert share(files["talker-Ada"], BOB) == 0
