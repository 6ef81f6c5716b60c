"""Prints the floor of each dependency as a pip constraint: its oldest series that pyproject.toml allows."""

import tomllib
from pathlib import Path

from packaging.requirements import Requirement
from packaging.version import Version

project = tomllib.loads(Path("pyproject.toml").read_text())["project"]
floors: dict[str, Version] = {}
for group in (project["dependencies"], *project["optional-dependencies"].values()):
    for requirement in map(Requirement, group):
        for floor in (Version(it.version) for it in requirement.specifier if it.operator == ">="):
            floors[requirement.name] = max(floor, floors.get(requirement.name, floor))
print("\n".join(f"{name}=={floor}.*" for name, floor in floors.items()))
