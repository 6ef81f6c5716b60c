"""A noise that only one phone hears is no reason to ask a person. Speech that only one phone hears is."""

from contextlib import closing

import numpy as np
import pytest

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.lab.rooms import made_up_sounds, render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from tests.bridge.table import Phone, Table
from tests.phones.bench import asynchronous
from tests.phones.test_backlogs import Room, served

pytestmark = pytest.mark.slow
NOISES = {
    "handling": lambda random: made_up_sounds.handling(2.0, random),
    "paper": made_up_sounds.paper,
    "knock": made_up_sounds.knock,
}


def silent_but_for(noise, seat):
    """Returns a shape for a phone, whose room is silent from 6 to 12 s. The noise begins at 8 s."""

    def shape(sound):
        sound = sound.copy()
        sound[6 * RATE_HZ : 12 * RATE_HZ] = np.random.default_rng(seat).normal(0, 0.0005, 6 * RATE_HZ)
        if noise:
            made = NOISES[noise](np.random.default_rng(seat))
            sound[8 * RATE_HZ :][: len(made)] += 0.02 * made / made.std()
        return sound

    return shape


@pytest.mark.parametrize(("noise", "phones"), [("handling", 4), ("handling", 2), ("paper", 3), ("knock", 3)])
def test_a_noise_at_one_phone_of_a_silent_room_puts_nothing_in_doubt(noise, phones):
    table = Table(*(Phone(seat, shape=silent_but_for(None if seat else noise, seat)) for seat in range(phones)))
    table.run_until(15)
    assert not any(table.bridge.unproved(phone.name) for phone in table.phones)
    assert all(table.status(phone).state == "in_step" for phone in table.phones)


@asynchronous
async def test_nor_does_one_in_a_backlog_that_every_phone_brings(tmp_path):
    with closing(Room(tmp_path)) as room:
        for phone in room.phones:
            phone.sound = silent_but_for(None if phone.seat else "handling", phone.seat)(phone.sound)
        await room.run_until(5)
        await room.run_until(14, away=room.phones)
        await room.run_until(22)
        assert not any(np.isnan(served(phone, 2, 21)).any() for phone in room.phones)


@asynchronous
async def test_nor_does_one_that_deafens_a_phone_while_another_is_briefly_out_of_reach(tmp_path):
    with closing(Room(tmp_path)) as room:
        noise = made_up_sounds.handling(1.0, np.random.default_rng(0))
        room.phones[1].sound[6 * RATE_HZ : 7 * RATE_HZ + 400] = 0.02 * noise[: RATE_HZ + 400] / noise.std()
        await room.run_until(5)
        await room.run_until(9, away=room.phones[:1])
        await room.run_until(15)
        assert not np.isnan(served(room.phones[0], 2, 14)).any()


def test_nor_does_one_through_which_a_phone_still_hears_the_rooms_talker():
    keys = {"nodes": 3, "talkers": 2, "size_m": [7, 5, 3], "rt60_s": 0.6, "at_once": 1.0}
    scene = Scene.load(render(parse({"seed": 3, "duration_s": 12, "room": [keys]}))["aspen"])
    phones = [Phone(seat) for seat in range(3)]
    for phone in phones:
        phone.sound = scene.mic(phone.seat, 0, scene.samples)
        phone.sound *= 0.02 / phone.sound.std()
    noise = made_up_sounds.handling(4.0, np.random.default_rng(0))
    phones[2].sound[6 * RATE_HZ :][: len(noise)] += 0.08 * noise / noise.std()
    table = Table(*phones).run_until(10)
    assert table.status(phones[2]).state == "left_out"
    assert not table.bridge.unproved(phones[2].name)
