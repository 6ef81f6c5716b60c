"""A refusal has a status that docs/reference/http-api.md lists, also on the paths that no other test reaches."""

import re
from pathlib import Path

import micmesh


def test_every_refusal_is_a_4xx_or_503() -> None:
    source = "".join(path.read_text() for path in Path(micmesh.__file__).parent.rglob("*.py"))
    assert {it for it in re.findall(r"RefusalError\(\s*(\d+)", source) if it[0] != "4"} == {"503"}
