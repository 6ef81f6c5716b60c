"""Writes the client's folder of an export."""

import re
from collections.abc import Callable, Sequence
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import TypeAlias

import numpy as np

from micmesh.archive.deliverable.bwf import upsampled, write_bwf
from micmesh.archive.deliverable.loudness import Levelling
from micmesh.archive.deliverable.subtitles import Utterance, one_line
from micmesh.archive.deliverable.texts import write_texts
from micmesh.archive.deliverable.wishes import Deliverable, distinct, file_name
from micmesh.archive.moves import LEAST_SPEECH
from micmesh.archive.tracks import Track, in_parallel, summed
from micmesh.events import SOMEONE

Person: TypeAlias = tuple[str, Sequence[Track]]  # a name, with its tracks

_MIX = "Mix"
_NUMBERED = re.compile(r"Talker \d+")


def write_folder(
    folder: Path,
    wanted: Deliverable,
    start: datetime,
    people: Sequence[Person],
    length: int,
    utterances: Sequence[Utterance] | None,
    missing: Sequence[str],
) -> float | None:
    """Returns the loudness of the mix."""
    folder.mkdir()
    if utterances and not missing:
        people = _without_wordless(people, utterances)
    everyone = [track for _, tracks in people for track in tracks]
    people = [(name, tracks) for name, tracks in people if name != SOMEONE or _has_sound(tracks, length)]
    mix, *stems = distinct([_MIX, *(file_name(name) for name, _ in people)])
    jobs: list[Callable[[], float | None]] = [
        partial(_write_mix, folder / f"{mix}.wav", everyone, length, start, wanted)
    ]
    for stem, (name, tracks) in zip(stems, people, strict=True):
        about = one_line(f"{name}: {wanted.title}")
        own = [it.without_others() for it in tracks]
        jobs.append(partial(write_bwf, folder / f"{stem}.wav", upsampled(summed(own, length)), start, about))
    lufs, *_ = in_parallel(jobs)
    if utterances is not None:
        when = f"{start:%Y-%m-%d, %H:%M:%S} (UTC{start:%z}). Times count from then, as do the sound files."
        notes = [when, f"Speakers: {', '.join(_speakers(people, utterances))}.", *missing]
        write_texts(folder, wanted.title, notes, utterances)
    return lufs


def _without_wordless(people: Sequence[Person], utterances: Sequence[Utterance]) -> list[Person]:
    """Returns the people, with the sound of each who has only a number and said no word given to `SOMEONE`."""
    speakers = {utterance.speaker for utterance in utterances}
    kept, anybodys = list[Person](), list[Track]()
    for name, tracks in people:
        is_wordless_number = name not in speakers and _NUMBERED.fullmatch(name)
        if name == SOMEONE or is_wordless_number:
            anybodys += tracks
        else:
            kept.append((name, tracks))
    return [*kept, (SOMEONE, anybodys)] if anybodys else kept


def _has_sound(tracks: Sequence[Track], length: int) -> bool:
    own = [track.without_others() for track in tracks]
    return sum(int(np.count_nonzero(chunk)) for chunk in summed(own, length)) >= LEAST_SPEECH


def _speakers(people: Sequence[Person], utterances: Sequence[Utterance]) -> list[str]:
    """Returns the names to list. `SOMEONE` is among them only with a line."""
    has_a_line = any(utterance.speaker == SOMEONE for utterance in utterances)
    return [name for name, _ in people if name != SOMEONE or has_a_line]


def _write_mix(path: Path, tracks: Sequence[Track], length: int, start: datetime, wanted: Deliverable) -> float | None:
    levelling = Levelling(upsampled(summed(tracks, length)), wanted.lufs)
    write_bwf(path, levelling.applied(upsampled(summed(tracks, length))), start, one_line(wanted.title), levelling.lufs)
    return levelling.lufs
