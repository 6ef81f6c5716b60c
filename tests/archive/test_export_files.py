"""What is in each file of an export, where streams overlap, are many, or have names that are alike."""

import asyncio
import resource
from collections.abc import AsyncIterator, Iterable, Mapping
from pathlib import Path
from random import Random
from unicodedata import normalize

import numpy as np
import pytest
import soundfile

from micmesh.archive.export import export
from micmesh.archive.spans import Kept, Span
from micmesh.archive.summary import FRAME_S
from micmesh.events import Frame, SameTalker, Saved, Talkers
from micmesh.protocol.plan import nameless_id
from tests.speech import STARTED_AT, frames_of


def steady(stream: str, level: int, slots: range) -> list[Frame]:
    return frames_of(stream, np.full(1024 * len(slots), level / 32768, np.float32), STARTED_AT + slots.start * FRAME_S)


def exported(frames: Iterable[Frame], out: Path, names: Mapping[str, str], *links: SameTalker) -> list[str]:
    async def saved() -> AsyncIterator[Kept]:
        for frame in frames:
            yield Kept(frame, Saved("aspen", frame.stream, frame.seq, frame.digest, (1, 2)))

    return asyncio.run(export("aspen", Span(STARTED_AT, STARTED_AT + 32), saved(), out, names, Talkers(links)))


@pytest.mark.parametrize("from_seq", [50, None])
def test_an_export_neither_hops_between_two_gateways_that_both_went_on_nor_adds_them(
    from_seq: int | None, tmp_path: Path
) -> None:
    random, link = Random(1), SameTalker("aspen", "1-b-x-90000", "1-a", from_seq is not None, from_seq)
    both = [*steady("1-a", 100, range(500)), *steady("1-b-x-90000", 200, range(50, 450))]
    exported(sorted(both, key=lambda it: it.captured_at + random.uniform(0, 0.01)), tmp_path / "out", {}, link)
    for file in ("talker-1-a", "mixdown"):
        sound = soundfile.read(tmp_path / f"out/{file}.flac", dtype="int16")[0]
        assert set(sound) == {100, 200} and len(sound) == 500 * 1024, "each moment is there once"
        first, second = (np.flatnonzero(np.diff(sound)) + 1) / 1024
        assert first in (50, 51) and second == 450, "it hops"
    assert set(soundfile.read(tmp_path / "out/1-a.flac", dtype="int16")[0]) == {100}


@pytest.mark.slow
def test_a_meeting_of_more_streams_than_a_process_may_open_files_can_be_exported(tmp_path: Path) -> None:
    frames = [frame for n in range(200) for frame in steady(f"{n + 1}-a", n + 1, range(2 * n, 2 * n + 2))]
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (len([*Path("/dev/fd").iterdir()]) + 64, hard))
    try:
        assert len(exported(frames, tmp_path / "out", {})) == 200
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
    mixdown = soundfile.read(tmp_path / "out/mixdown.flac", dtype="int16")[0]
    assert np.array_equal(mixdown, np.arange(1, 201).repeat(2048)) and not [*tmp_path.glob("out/*.pcm")]


@pytest.mark.parametrize("names", [("मीना", "मोना"), ("Ada", "ada"), ("Ada", "Ada"), ("Se\u00e1n", "Sea\u0301n")])
def test_two_names_never_share_a_file(names: tuple[str, str], tmp_path: Path) -> None:
    """Some file systems ignore case, or how an accent is encoded."""
    exported([*steady("1", 1, range(9)), *steady("2", 2, range(9))], tmp_path / "out", {"1": names[0], "2": names[1]})
    files = {normalize("NFC", it.name.casefold()): it for it in tmp_path.glob("out/talker-*.flac")}
    assert sorted(soundfile.read(it, dtype="int16")[0].max() for it in files.values()) == [1, 2]


@pytest.mark.parametrize(
    ("name", "stem"),
    [("मुख्य वक्ता", "मुख्य_वक्ता"), ("ผู้พูด", "ผู้พูด"), ("مُحَمَّد", "مُحَمَّد"), ("Sea\u0301n", "Se\u00e1n"), ("../a: b", "_a_b")],
)
def test_a_files_name_keeps_the_marks_of_any_script(name: str, stem: str, tmp_path: Path) -> None:
    exported(steady("1", 1, range(9)), tmp_path / "out", {"1": name})
    assert [it.stem for it in tmp_path.glob("out/talker-*")] == [normalize("NFC", f"talker-{stem}")]


def test_nameless_remarks_share_one_file_but_for_those_that_staff_have_named(tmp_path: Path) -> None:
    first, second, named = (f"{nameless_id(slot, 3)}-a" for slot in (10, 20, 30))
    frames = [
        *steady(first, 100, range(10, 19)),
        *steady(second, 200, range(20, 29)),
        *steady(named, 300, range(30, 39)),
    ]
    exported([*steady("1-a", 400, range(9)), *frames], tmp_path / "out", {"1-a": "Talker 1", named: "Ada"})
    levels = {it.stem: set(soundfile.read(it, dtype="int16")[0]) - {0} for it in tmp_path.glob("out/talker-*.flac")}
    assert levels == {"talker-1": {400}, "talker-Someone": {100, 200}, "talker-Ada": {300}}
