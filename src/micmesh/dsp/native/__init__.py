"""Runs numerical functions as vector code in C, built for this processor.

A kernel is written twice. Its twin in numpy says what it computes, and tests hold the C against that.
"""

import mmap
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from importlib import import_module
from math import prod
from typing import Any, ParamSpec, TypeAlias, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from micmesh.dsp.native import _cpu

Indices: TypeAlias = NDArray[np.intp]
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")

VARIANTS = _cpu.variants().split()  # that this processor can run, the fastest first. On aarch64, "plain" is NEON.
_LANES = {"avx512": 16, "avx2": 8, "plain": 4}
_CACHE_LINE = 64

variant = VARIANTS[0]
twins: dict[tuple[str, str], Callable[..., Any]] = {}  # by native module and name
natives: dict[tuple[str, str], Callable[..., Any]] = {}


def kernel(module: str) -> Callable[[Callable[_Parameters, _Result]], Callable[_Parameters, _Result]]:
    """Replaces a twin with the function of its name in `module`.c, beside it. Arguments are given by position."""

    def replace(twin: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
        key = f"{twin.__module__.rpartition('.')[0]}.{module}", twin.__name__.lstrip("_")
        twins[key], natives[key] = twin, _load(*key)

        @wraps(twin)
        def call(*arguments: _Parameters.args, **refused: _Parameters.kwargs) -> _Result:
            result: _Result = natives[key](*arguments, **refused)
            return result

        return call

    return replace


def use(other: str) -> None:
    """Changes to another of `VARIANTS`. A filter that was made before is then of no use."""
    global variant
    variant = other
    natives.update({key: _load(*key) for key in twins})


def lanes() -> int:
    """The floats in a vector."""
    return _LANES[variant]


def aligned_zeros(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """They start on a cache line, so that no vector straddles two."""
    size = prod(shape) * np.dtype(dtype).itemsize
    spare = np.zeros(size + _CACHE_LINE, np.uint8)
    start = -spare.ctypes.data % _CACHE_LINE
    return spare[start : start + size].view(dtype).reshape(shape)


def mapped_zeros(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Returns aligned zeros that take memory only where they are written. On the heap, all might be cleared at once."""
    pages = mmap.mmap(-1, max(prod(shape) * np.dtype(dtype).itemsize, 1), access=mmap.ACCESS_COPY)
    with suppress(AttributeError, OSError):  # as numpy advises for its own large arrays, where the system can
        pages.madvise(mmap.MADV_HUGEPAGE)
    return np.ndarray(shape, dtype, pages)


def _load(module: str, name: str) -> Callable[..., Any]:
    function: Callable[..., Any] = getattr(import_module(f"{module}_{variant}"), name)
    return function
