"""Sets a room up before anything sounds: furniture, devices, people, what they will say, and what else will happen."""

from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.random import Generator
from scipy.spatial.distance import cdist

from micmesh.common import RATE_HZ, Floats
from micmesh.lab.rooms.acoustics import ImageSources, find_absorption, find_image_sources
from micmesh.lab.rooms.conversation import plan_turns
from micmesh.lab.rooms.devices import draw_devices
from micmesh.lab.rooms.disturbances import plan_disturbances, plan_moves
from micmesh.lab.rooms.equaliser import equalised
from micmesh.lab.rooms.layouts import lay_out
from micmesh.lab.rooms.responses import ROOM_AT_DESK
from micmesh.lab.rooms.routes import plan_route
from micmesh.lab.rooms.spec import RoomSpec
from micmesh.lab.scenario import Room
from micmesh.lab.scene.devices import DEVICES_FILE
from micmesh.lab.scene.truth import Layout, Truth, Turn
from micmesh.lab.scene.voices import speech_file

SPEECH_RMS = 0.0125  # 1 m from a mouth: -38 dB, so that eight loud talkers still fit in 16 bits
_SPREAD_DB = 3  # of talkers' levels, and of nodes' gains
_MIC_SPREAD_DB = 0.5  # of a node's other microphones from its first
_UNLIKE_SPREAD_DB = 6  # more of the same, at `mic_spread = 1`
_RT60_PAIRS = 24


def stage(spec: RoomSpec, folder: Path) -> tuple[Truth, ImageSources]:
    """Makes every draw but those of the noise, and writes the talkers' speech and the microphones' responses."""
    room, duration_s = spec.room, spec.samples / RATE_HZ
    layout = lay_out(room, spec.random("layout"))
    image_sources = find_image_sources(room, spec.random("mirrors"))
    pairs_m = [(source_m, node_m) for source_m in layout.seats_m or layout.vents_m for node_m in layout.nodes_m]
    measured = spec.random("rt60").permutation(len(pairs_m))[:_RT60_PAIRS]
    absorption, rt60_s = find_absorption(room, image_sources, [pairs_m[pair] for pair in measured])

    turns, speech = plan_turns(room, spec.readers, spec.samples, spec.random("conversation"))
    if room.equal_voices:
        speech = equalised(speech)
    for talker, level in enumerate(_spread(_SPREAD_DB, spec.random("levels"), room.talkers)):
        np.save(speech_file(folder, talker), speech[talker] * np.float32(SPEECH_RMS * level))
    routes = [
        plan_route(room, layout, talker, duration_s, spec.random("route", talker)) for talker in range(room.talkers)
    ]
    if room.mic_spread or room.mic_responses:
        np.save(folder / DEVICES_FILE, draw_devices(room, spec.random("devices")))
    moves = plan_moves(room, layout, routes, turns, duration_s, spec.random("moves"))
    disturbances = plan_disturbances(room, duration_s, spec.random("disturbances"))
    desk_node = _furthest_from_seats(layout) if room.desk_feed else None
    turns, gains = _with_pa(room, turns), _gains(spec, desk_node).tolist()
    readers = [reader.name for reader in spec.readers]
    truth = Truth(
        room, spec.samples, layout, routes, turns, gains, absorption, rt60_s, moves, disturbances, readers, desk_node
    )
    return truth, image_sources


def _furthest_from_seats(layout: Layout) -> int:
    return int(cdist(layout.nodes_m, layout.seats_m).min(axis=1).argmax())


def _with_pa(room: Room, turns: list[Turn]) -> list[Turn]:
    """A roving microphone stays for a turn, and then goes to whoever has been talking longest without it."""
    marked, free_at = [], 0
    for turn in turns:
        wants_it = room.pa == "roving" or (room.pa == "presenter" and turn.talker == 0)
        if wants_it and turn.stop > free_at:
            turn, free_at = replace(turn, amplified=True, handover=max(free_at - turn.start, 0)), turn.stop
        marked.append(turn)
    return marked


def _gains(spec: RoomSpec, desk_node: int | None) -> Floats:
    room = spec.room
    gains = np.tile(_spread(_SPREAD_DB, spec.random("gains"), room.nodes, 1), room.mics_per_node)
    gains[:, 1:] *= _spread(_MIC_SPREAD_DB, spec.random("mic gains"), room.nodes, room.mics_per_node - 1)
    gains *= _spread(_UNLIKE_SPREAD_DB * room.mic_spread, spec.random("unlike gains"), *gains.shape)
    gains[[bad.node for bad in room.bad_mics if bad.kind == "dead"]] = 0
    if desk_node is not None:
        gains[desk_node] *= ROOM_AT_DESK
    return gains


def _spread(by_db: float, random: Generator, *shape: int) -> Floats:
    return 10 ** (random.uniform(-by_db, by_db, shape) / 20)
