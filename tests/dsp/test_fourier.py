"""The shortcuts to scipy's kernels give what its public functions do."""

import numpy as np
import pytest
from scipy import fft

from micmesh.dsp import fourier


@pytest.mark.parametrize("shape", [(1024,), (3, 2048)])
def test_each_transform_is_scipys_own(shape: tuple[int, ...]) -> None:
    samples = np.random.default_rng(0).standard_normal(shape, np.float32)[..., ::-1]
    spectra = fourier.rfft(samples)
    np.testing.assert_array_equal(spectra, fft.rfft(samples), strict=True)
    np.testing.assert_array_equal(fourier.irfft(spectra), fft.irfft(spectra), strict=True)
    np.testing.assert_array_equal(fourier.dct(samples), fft.dct(samples, norm="ortho"), strict=True)
    np.testing.assert_array_equal(fourier.idct(samples), fft.idct(samples, norm="ortho"), strict=True)
