"""Simulated rooms: from a scenario to folders that `micmesh.lab.scene` reads."""

from micmesh.lab.rooms.rendering import render

__all__ = ["render"]
