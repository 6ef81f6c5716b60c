"""What a room is rendered from."""

from dataclasses import dataclass

from numpy.random import Generator

from micmesh.lab.rooms.sounds import Sounds
from micmesh.lab.rooms.speech import Reader
from micmesh.lab.scenario import Room, random_for


@dataclass(frozen=True)
class RoomSpec:
    """Everything that decides how a room sounds."""

    seed: int
    room: Room
    samples: int
    readers: list[Reader]  # by talker
    crowd_readers: list[Reader]
    sounds: Sounds

    def random(self, *purpose: str | int) -> Generator:
        return random_for(self.seed, self.room.name, *purpose)
