"""Plays a room into its nodes' pipes. It is a process of its own, so that a test's clients cannot make it uneven."""

import os
import signal
import sys
from contextlib import suppress

from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from tests.field.venue import playing


def play(talkers: int, *pipes: int) -> None:
    """Closes its standard output once the sound has begun."""
    room = {"nodes": len(pipes), "talkers": talkers, "size_m": [7, 6, 3], "rt60_s": 0.3}
    scenario = parse({"duration_s": 40, "room": [room]})
    scene = Scene.load(render(scenario)[scenario.rooms[0].name])
    with suppress(PermissionError):
        os.nice(-10)  # a sound card is not held up by programs that start
    with playing(scenario, scene, pipes):
        os.close(sys.stdout.fileno())
        signal.pause()


if __name__ == "__main__":
    play(*map(int, sys.argv[1:]))
