"""What `pip install .` brings is enough for the README's client."""

import re
import subprocess
import sys
import tomllib
from pathlib import Path


def test_the_client_imports_only_what_a_plain_install_brings() -> None:
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    extras = [it for needs in project["optional-dependencies"].values() for it in needs]
    plain, more = ({re.split(r"[^\w-]", it)[0] for it in needs} for needs in (project["dependencies"], extras))
    absent = [it.removesuffix("-py").replace("-", "_") for it in more - plain - {"micmesh"}]
    code = f"import sys; sys.modules |= dict.fromkeys({absent}); from micmesh.client import Client"
    subprocess.run([sys.executable, "-c", code], check=True)
