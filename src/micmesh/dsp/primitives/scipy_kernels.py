"""The few of scipy's compiled kernels that a node needs, loaded without the packages around them.

Those packages take 75 MB, which is more than all the rest of a node. The kernels' places are not public, so
pyproject.toml caps scipy's version.
"""

from importlib.machinery import PathFinder
from importlib.util import find_spec, module_from_spec
from pathlib import Path
from types import ModuleType
from typing import TYPE_CHECKING

__all__ = ["expit", "linear_sum_assignment", "log_expit", "pocketfft"]


def _load(name: str) -> ModuleType:
    scipy = find_spec("scipy")
    folders = [str(Path(scipy.origin).parents[1].joinpath(*name.split(".")[:-1]))] if scipy and scipy.origin else []
    if not ((spec := PathFinder.find_spec(name, folders)) and spec.loader):
        raise ModuleNotFoundError(f"No module named {name!r}", name=name)
    spec.loader.exec_module(module := module_from_spec(spec))
    return module


pocketfft = _load("scipy.fft._pocketfft.pypocketfft")
if TYPE_CHECKING:
    from scipy.optimize import linear_sum_assignment
    from scipy.special import expit, log_expit
else:
    _special = _load("scipy.special._special_ufuncs")
    expit, log_expit = _special.expit, _special.log_expit
    linear_sum_assignment = _load("scipy.optimize._lsap").linear_sum_assignment
