"""Renders the rooms of a scenario that are not in the cache yet, a few seconds at a time on every core."""

import math
import shutil
from collections.abc import Callable, Container, Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor, as_completed
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits
from tqdm import tqdm

from micmesh.common import RATE_HZ, InputError
from micmesh.lab.rooms.acoustics import ImageSources, check_rt60
from micmesh.lab.rooms.backgrounds import background_levels_db, write_background
from micmesh.lab.rooms.cache import cache_folder, evict, fill_once, folders_for, mark_used
from micmesh.lab.rooms.mixing import MAX_WAV_BYTES, mix, snr_db, start_recording
from micmesh.lab.rooms.noise import SCRATCH, best_level, find_levels, write_vents
from micmesh.lab.rooms.responses import write_loudspeakers, write_measured, write_reflections
from micmesh.lab.rooms.sounds import Sounds
from micmesh.lab.rooms.spec import RoomSpec
from micmesh.lab.rooms.speech import Reader, RetunedReader, librispeech_readers
from micmesh.lab.rooms.staging import stage
from micmesh.lab.rooms.synthetic import synthetic_readers
from micmesh.lab.rooms.workers import job_limit, start_workers
from micmesh.lab.scenario import Room, Scenario, random_for
from micmesh.lab.scene.propagation import CHUNK
from micmesh.lab.scene.scene import MIC_SNR_FILE, TRUTH_FILE
from micmesh.lab.scene.truth import Truth
from micmesh.lab.scene.voices import EMISSIONS_KEPT

_STRETCH_CHUNKS = 10  # about 15 s: a worker's task
_CROWD_READERS = 6
_RETUNED_SPEEDS = (1.12, 0.89, 1.25)  # at which the readers come again, in a room with more talkers than readers
_TURNS_PER_CHUNK = 4  # at most, beyond `at_once`: those that start or end within a chunk
_MICS_PER_JOB = 8  # a smaller room is done sooner than more workers are started


def render(
    scenario: Scenario,
    speech: Path | str | None = None,
    only: Container[str] | None = None,
    noises: Path | str | None = None,
) -> dict[str, Path]:
    """The folder of each simulated room, for `Scene.load`.

    `speech` is in LibriSpeech layout, or None for eSpeak. `noises` holds KIND/*.ogg, or is None for made-up sounds.
    """
    sounds = Sounds() if noises is None else Sounds.from_folder(Path(noises))
    readers = synthetic_readers() if speech is None else librispeech_readers(Path(speech))
    specs = [_spec(scenario, room, readers, sounds) for room in scenario.rooms if room.recording is None]
    specs = [spec for spec in specs if only is None or spec.room.name in only]
    folders = folders_for(specs)
    mark_used(folders)
    missing = {folder: spec for folder, spec in zip(folders, specs, strict=True) if not folder.exists()}
    if missing:
        _make_space(list(missing.values()), keep=folders)
        _render_all(missing)
        evict(keep=folders)
    return {spec.room.name: folder for spec, folder in zip(specs, folders, strict=True)}


def _spec(scenario: Scenario, room: Room, readers: Sequence[Reader], sounds: Sounds) -> RoomSpec:
    check_rt60(room)
    cast = [readers[reader] for reader in random_for(scenario.seed, room.name, "voices").permutation(len(readers))]
    voices = [*cast, *(RetunedReader(reader, speed) for speed in _RETUNED_SPEEDS for reader in cast)]
    if room.talkers > len(voices):
        raise InputError(f"room {room.name}: talkers: {room.talkers} is more than the {len(voices)} voices there are")
    samples = math.ceil(scenario.duration_s * RATE_HZ)
    if 2 * samples * room.mics_per_node > MAX_WAV_BYTES:
        raise InputError(f"room {room.name}: duration_s: a node's recording would be too long for a WAV file")
    talkers = voices[: room.talkers]
    crowd = [] if room.crowd_db is None else (cast[room.talkers :] + cast[: room.talkers])[:_CROWD_READERS]
    has_sounds = room.clatter_per_min or room.applause_per_min or room.music_db is not None
    return RoomSpec(scenario.seed, room, samples, talkers, crowd, sounds if has_sounds else Sounds())


def _make_space(specs: list[RoomSpec], keep: list[Path]) -> None:
    evict(keep)
    try:
        cache_folder().mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot make {cache_folder()}: {error.strerror}; set MICMESH_CACHE") from error
    needed = sum(2 * spec.samples * spec.room.nodes * spec.room.mics_per_node for spec in specs)
    if needed > shutil.disk_usage(cache_folder()).free:
        raise InputError(f"duration_s: the rooms need over {needed / 1e9:.1f} GB, and {cache_folder()} has less")


def _render_all(specs: dict[Path, RoomSpec]) -> None:
    mics = sum(spec.room.nodes * spec.room.mics_per_node * len(_stretches(spec)) for spec in specs.values())
    jobs = min(job_limit(), math.ceil(mics / _MICS_PER_JOB))
    samples = sum(spec.samples for spec in specs.values())
    workers = start_workers(jobs)
    style = "rendering rooms {percentage:3.0f}% {bar} {remaining} to go"
    tqdm.monitor_interval = 0  # its thread would live on, in a process that is about to fork the nodes
    with (
        threadpool_limits(1),
        tqdm(total=samples, bar_format=style, mininterval=1) as progress,
        ThreadPoolExecutor(jobs) as rooms,
    ):
        render_room = partial(_render_room, workers, progress)
        try:
            fills = [rooms.submit(fill_once, folder, partial(render_room, spec)) for folder, spec in specs.items()]
            for fill in as_completed(fills):
                fill.result()
        finally:
            rooms.shutdown(wait=False, cancel_futures=True)
            workers.shutdown(cancel_futures=True)


def _stretches(spec: RoomSpec) -> list[range]:
    chunks = range(math.ceil(spec.samples / CHUNK))
    # Every node needs every talker's emissions, so all of a stretch's must stay in memory.
    heard = min(spec.room.talkers, math.ceil(spec.room.at_once) + _TURNS_PER_CHUNK)
    length = max(1, min(_STRETCH_CHUNKS, EMISSIONS_KEPT // max(heard, 1)))
    return [chunks[first : first + length] for first in chunks[::length]]


def _response_writers(
    spec: RoomSpec, folder: Path, truth: Truth, image_sources: ImageSources
) -> Iterator[Callable[[], None]]:
    for kind in background_levels_db(spec.room):
        yield partial(write_background, spec, folder, folder / SCRATCH, truth, image_sources, kind)
    yield partial(write_vents, folder, truth, image_sources)
    if spec.room.responses is not None:
        yield partial(write_measured, folder, spec.room)
        return
    if spec.room.pa != "none":
        yield partial(write_loudspeakers, folder, truth, image_sources, spec.random("pa"))
    for talker, route in enumerate(truth.routes):
        for place in range(len(route.places_m)):
            yield partial(write_reflections, folder, truth, image_sources, talker, place)


def _render_room(workers: Executor, progress: "tqdm[Any]", spec: RoomSpec, folder: Path) -> None:
    truth, image_sources = workers.submit(stage, spec, folder).result()
    (folder / SCRATCH).mkdir()
    for written in [workers.submit(task) for task in _response_writers(spec, folder, truth, image_sources)]:
        written.result()
    levels = find_levels(truth, workers.map(partial(best_level, folder, truth), range(spec.room.talkers)))

    start_recording(folder, truth)
    stretches, products = _stretches(spec), np.zeros((spec.room.talkers, spec.room.nodes, 3))
    for chunks, more in zip(
        stretches, workers.map(partial(mix, spec, folder, truth, image_sources, levels), stretches), strict=True
    ):
        products += more
        progress.update(min(chunks.stop * CHUNK, spec.samples) - chunks.start * CHUNK)
    shutil.rmtree(folder / SCRATCH)
    np.save(folder / MIC_SNR_FILE, snr_db(products))
    (folder / TRUTH_FILE).write_bytes(msgspec.json.encode(truth))
