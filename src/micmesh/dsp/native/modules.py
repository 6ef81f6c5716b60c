"""Modules of kernels whose twins are whole classes, or keep their arrays in another order."""

from collections.abc import Callable
from importlib import import_module
from typing import Any

from micmesh.dsp import native


class Kernels:
    """Its attributes are the kernels of one C file, in the variant that is in use."""

    def __init__(self, module: str) -> None:
        self._module, self._variants = module, dict[str, Any]()

    def __getattr__(self, name: str) -> Callable[..., Any]:
        if native.variant not in self._variants:
            self._variants[native.variant] = import_module(f"micmesh.dsp.{self._module}_{native.variant}")
        function: Callable[..., Any] = getattr(self._variants[native.variant], name)
        return function
