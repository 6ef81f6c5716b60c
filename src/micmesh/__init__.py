"""Turns a room of scattered wireless microphones into one clean live stream per talker.

`separate` does that for recordings, `Pipeline` does it block by block, and `Client` listens to a running mesh.
"""

import importlib

__version__ = "0.5.0"

# Each is imported when it is first used, so that a node loads none of them. Type checkers read __init__.pyi.
_HOMES = {
    "Client": "client",
    "MicrophoneWarning": "offline.set_aside",
    "Pipeline": "offline.pipeline",
    "separate": "offline.separation",
}


def __getattr__(name: str) -> object:
    if name not in _HOMES:
        raise AttributeError(f"module 'micmesh' has no attribute {name!r}")
    return getattr(importlib.import_module(f"micmesh.{_HOMES[name]}"), name)
