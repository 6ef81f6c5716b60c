"""Sets a room up before anything sounds: furniture, people, what they will say, and the responses that carry it."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.random import Generator

from micmesh.common import RATE_HZ, Floats
from micmesh.lab.rooms.acoustics import Mirrors, find_absorption, find_mirrors
from micmesh.lab.rooms.conversation import converse
from micmesh.lab.rooms.layouts import lay_out
from micmesh.lab.rooms.routes import plan_route
from micmesh.lab.rooms.speech import Reader
from micmesh.lab.scenario import Room, random_for
from micmesh.lab.scene.propagation import RESPONSE_SCALE
from micmesh.lab.scene.truth import Truth
from micmesh.lab.scene.voices import reflections_file, speech_file

SPEECH_RMS = 0.0125  # 1 m from a mouth: -38 dB, so that eight loud talkers still fit in 16 bits
_SPREAD_DB = 3  # of talkers' levels, and of nodes' gains
_MIC_SPREAD_DB = 0.5  # of a node's other microphones from its first
_RT60_PAIRS = 24


@dataclass(frozen=True)
class Order:
    """Everything that decides how a room sounds."""

    seed: int
    room: Room
    samples: int
    readers: list[Reader]  # by talker

    def random(self, *purpose: str | int) -> Generator:
        return random_for(self.seed, self.room.name, *purpose)


def stage(order: Order, folder: Path) -> tuple[Truth, Mirrors]:
    """Makes every draw but those of the noise, and writes the talkers' speech."""
    room = order.room
    layout = lay_out(room, order.random("layout"))
    mirrors = find_mirrors(room, order.random("mirrors"))
    pairs_m = [(source_m, node_m) for source_m in layout.seats_m or layout.vents_m for node_m in layout.nodes_m]
    measured = order.random("rt60").permutation(len(pairs_m))[:_RT60_PAIRS]
    absorption, rt60_s = find_absorption(room, mirrors, [pairs_m[pair] for pair in measured])

    turns, speech = converse(room, order.readers, order.samples, order.random("conversation"))
    for talker, level in enumerate(_spread(_SPREAD_DB, order.random("levels"), room.talkers)):
        np.save(speech_file(folder, talker), speech[talker] * np.float32(SPEECH_RMS * level))
    routes = [
        plan_route(room, layout, talker, order.samples / RATE_HZ, order.random("route", talker))
        for talker in range(room.talkers)
    ]

    gains = np.tile(_spread(_SPREAD_DB, order.random("gains"), room.nodes, 1), room.mics_per_node)
    gains[:, 1:] *= _spread(_MIC_SPREAD_DB, order.random("mic gains"), room.nodes, room.mics_per_node - 1)
    gains[[bad.node for bad in room.bad_mics if bad.kind == "dead"]] = 0
    return Truth(room, order.samples, layout, routes, turns, gains.tolist(), absorption, rt60_s), mirrors


def write_reflections(folder: Path, truth: Truth, mirrors: Mirrors, talker: int, place: int) -> None:
    place_m = truth.routes[talker].places_m[place]
    responses = [
        [
            (mirrors.reflections(place_m, mic_m, truth.absorption) * RESPONSE_SCALE).astype(np.float16)
            for mic_m in mics_m
        ]
        for mics_m in truth.layout.mics_m
    ]
    np.save(reflections_file(folder, talker, place), responses)


def _spread(by_db: float, random: Generator, *shape: int) -> Floats:
    return 10 ** (random.uniform(-by_db, by_db, shape) / 20)
