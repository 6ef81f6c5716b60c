"""Makes the recogniser that `--recogniser` names. docs/reference/options.md lists the names."""

import os
import pkgutil
import re

from micmesh.client.asr.passes import Passes
from micmesh.common import InputError


def load_recogniser(name: str | None = None) -> Passes:
    """With no name it is $MICMESH_RECOGNISER's, or else Whisper, which takes minutes to fetch the first time."""
    name = name or os.environ.get("MICMESH_RECOGNISER", "")
    if not re.fullmatch(r"\w+([.:]\w+)+", name):
        from micmesh.client.asr.built_in import built_in  # its libraries take a second to import

        return built_in(name)
    try:
        return Passes.of(pkgutil.resolve_name(name)().transcribe)
    except (ImportError, AttributeError, ValueError, TypeError) as error:
        raise InputError(f"cannot load the recogniser {name!r} ({error}); see docs/reference/client.md") from None
