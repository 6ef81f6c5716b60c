"""A node fits a small board: it loads none of scipy's packages, and its stand-ins for them give the same numbers."""

import subprocess
import sys

import numpy as np
from scipy import fft, ndimage

from micmesh.dsp.primitives.fft import unscaled_ifft
from micmesh.dsp.primitives.sliding import blurred, windows


def test_a_node_loads_no_large_package():
    program = "import sys, micmesh.commands.node; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    packages = {f"scipy.{it}" for it in ("fft", "linalg", "ndimage", "optimize", "signal", "sparse", "special")}
    assert not {*packages, "aiohttp"} & {*loaded}


def test_the_stand_ins_match_scipy():
    values = np.random.default_rng(0).random((7, 40))
    np.testing.assert_allclose(blurred(values, 2.5), ndimage.gaussian_filter1d(values, 2.5))
    np.testing.assert_allclose(unscaled_ifft(1j * values, 64), fft.ifft(1j * values, 64, norm="forward"), atol=1e-12)
    for size in (4, 9):
        np.testing.assert_allclose(
            windows(values, size, 1, "wrap").max(-1), ndimage.maximum_filter1d(values, size, mode="wrap")
        )
        np.testing.assert_allclose(
            windows(values, size, 0, "edge").mean(-1), ndimage.uniform_filter1d(values, size, 0, mode="nearest")
        )
