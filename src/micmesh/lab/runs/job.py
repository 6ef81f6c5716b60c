"""What a run is asked to do, in either kind of time."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

from micmesh.lab.runs.run_folder import Manifest
from micmesh.lab.scenario import Scenario
from micmesh.node.settings import NodeSettings


@dataclass(frozen=True)
class Job:
    scenario: Scenario
    scenes: Mapping[str, Path]  # of the simulated rooms that this machine needs
    settings: NodeSettings
    folder: Path

    def manifest(self, started_at: float, *, virtual: bool) -> Manifest:
        scenario = msgspec.json.decode(msgspec.json.encode(self.scenario))
        scenes = {room: str(scene.resolve()) for room, scene in self.scenes.items()}
        return Manifest(started_at, virtual, scenario, self.settings.caution, scenes)
