"""The interface for a recogniser of your own: anything with a `transcribe` method."""

import pkgutil
from collections.abc import Callable
from typing import TypeAlias

from micmesh.client.asr.moonshine import Recogniser
from micmesh.common import InputError, Samples

Transcribe: TypeAlias = Callable[[Samples], str]  # one phrase at 16 kHz to its text; called from several threads


def load_recogniser(name: str | None) -> Transcribe:
    """`name` is MODULE:NAME of a class or function that makes the recogniser, or None for the built-in one."""
    if name is None:
        return Recogniser.for_captions().transcribe
    try:
        transcribe: Transcribe = pkgutil.resolve_name(name)().transcribe
    except (ImportError, AttributeError, ValueError, TypeError) as error:
        raise InputError(f"cannot load the recogniser {name!r} ({error}); docs/client.md says what it needs") from None
    return transcribe
