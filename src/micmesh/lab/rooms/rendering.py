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
from micmesh.lab.rooms.acoustics import Mirrors, check_rt60
from micmesh.lab.rooms.backgrounds import background_levels_db, write_background
from micmesh.lab.rooms.cache import cache_folder, evict, fill_once, folders_for, mark_used
from micmesh.lab.rooms.mixing import MOST_WAV_BYTES, mix, snr_db, start_recording
from micmesh.lab.rooms.noise import SCRATCH, best_level, find_levels, write_vents
from micmesh.lab.rooms.order import Order
from micmesh.lab.rooms.responses import write_loudspeakers, write_measured, write_reflections
from micmesh.lab.rooms.sounds import Sounds
from micmesh.lab.rooms.speech import Reader, librispeech_readers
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
    orders = [_order(scenario, room, readers, sounds) for room in scenario.rooms if room.recording is None]
    orders = [order for order in orders if only is None or order.room.name in only]
    folders = folders_for(orders)
    mark_used(folders)
    missing = {folder: order for folder, order in zip(folders, orders, strict=True) if not folder.exists()}
    if missing:
        _make_space(list(missing.values()), keep=folders)
        _render_all(missing)
        evict(keep=folders)
    return {order.room.name: folder for order, folder in zip(orders, folders, strict=True)}


def _order(scenario: Scenario, room: Room, readers: Sequence[Reader], sounds: Sounds) -> Order:
    check_rt60(room)
    if room.talkers > len(readers):
        raise InputError(f"room {room.name}: talkers: {room.talkers} is more than the {len(readers)} voices there are")
    samples = math.ceil(scenario.duration_s * RATE_HZ)
    if 2 * samples * room.mics_per_node > MOST_WAV_BYTES:
        raise InputError(f"room {room.name}: duration_s: a node's recording would be too long for a WAV file")
    cast = random_for(scenario.seed, room.name, "voices").permutation(len(readers))
    talkers = [readers[reader] for reader in cast[: room.talkers]]
    crowd = (
        [] if room.crowd_db is None else [readers[reader] for reader in np.roll(cast, -room.talkers)[:_CROWD_READERS]]
    )
    has_sounds = room.clatter_per_min or room.applause_per_min or room.music_db is not None
    return Order(scenario.seed, room, samples, talkers, crowd, sounds if has_sounds else Sounds())


def _make_space(orders: list[Order], keep: list[Path]) -> None:
    evict(keep)
    try:
        cache_folder().mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot make {cache_folder()}: {error.strerror}; set MICMESH_CACHE") from error
    needed = sum(2 * order.samples * order.room.nodes * order.room.mics_per_node for order in orders)
    if needed > shutil.disk_usage(cache_folder()).free:
        raise InputError(f"duration_s: the rooms need over {needed / 1e9:.1f} GB, and {cache_folder()} has less")


def _render_all(orders: dict[Path, Order]) -> None:
    mics = sum(order.room.nodes * order.room.mics_per_node * len(_stretches(order)) for order in orders.values())
    jobs = min(job_limit(), math.ceil(mics / _MICS_PER_JOB))
    samples = sum(order.samples for order in orders.values())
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
            fills = [rooms.submit(fill_once, folder, partial(render_room, order)) for folder, order in orders.items()]
            for fill in as_completed(fills):
                fill.result()
        finally:
            rooms.shutdown(wait=False, cancel_futures=True)
            workers.shutdown(cancel_futures=True)


def _stretches(order: Order) -> list[range]:
    chunks = range(math.ceil(order.samples / CHUNK))
    # Every node needs every talker's emissions, so all of a stretch's must stay in memory.
    length = max(1, min(_STRETCH_CHUNKS, EMISSIONS_KEPT // max(order.room.talkers, 1)))
    return [chunks[first : first + length] for first in chunks[::length]]


def _response_writers(order: Order, folder: Path, truth: Truth, mirrors: Mirrors) -> Iterator[Callable[[], None]]:
    for kind in background_levels_db(order.room):
        yield partial(write_background, order, folder, folder / SCRATCH, truth, mirrors, kind)
    yield partial(write_vents, folder, truth, mirrors)
    if order.room.responses is not None:
        yield partial(write_measured, folder, order.room)
        return
    if order.room.pa != "none":
        yield partial(write_loudspeakers, folder, truth, mirrors, order.random("pa"))
    for talker, route in enumerate(truth.routes):
        for place in range(len(route.places_m)):
            yield partial(write_reflections, folder, truth, mirrors, talker, place)


def _render_room(workers: Executor, progress: "tqdm[Any]", order: Order, folder: Path) -> None:
    truth, mirrors = workers.submit(stage, order, folder).result()
    (folder / SCRATCH).mkdir()
    for written in [workers.submit(task) for task in _response_writers(order, folder, truth, mirrors)]:
        written.result()
    levels = find_levels(truth, workers.map(partial(best_level, folder, truth), range(order.room.talkers)))

    start_recording(folder, truth)
    stretches, products = _stretches(order), np.zeros((order.room.talkers, order.room.nodes, 3))
    for chunks, more in zip(
        stretches, workers.map(partial(mix, order, folder, truth, mirrors, levels), stretches), strict=True
    ):
        products += more
        progress.update(min(chunks.stop * CHUNK, order.samples) - chunks.start * CHUNK)
    shutil.rmtree(folder / SCRATCH)
    np.save(folder / MIC_SNR_FILE, snr_db(products))
    (folder / TRUTH_FILE).write_bytes(msgspec.json.encode(truth))
