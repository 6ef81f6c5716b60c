"""The truth about a simulated room: what its microphones recorded, and who said what, where and when."""

from micmesh.lab.recording import Recording
from micmesh.lab.scene.scene import Scene
from micmesh.lab.scene.truth import Layout, Table, Turn

__all__ = ["Layout", "Recording", "Scene", "Table", "Turn"]
