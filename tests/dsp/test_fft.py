"""The shortcuts to scipy's kernels give what its public functions do."""

import numpy as np
import pytest
import scipy.fft

from micmesh.dsp.primitives import fft


@pytest.mark.parametrize("shape", [(1024,), (3, 2048)])
def test_each_transform_is_scipys_own(shape: tuple[int, ...]) -> None:
    samples = np.random.default_rng(0).standard_normal(shape, np.float32)[..., ::-1]
    spectra = scipy.fft.rfft(samples)
    np.testing.assert_array_equal(fft.rfft(samples), spectra, strict=True)
    np.testing.assert_array_equal(fft.irfft(spectra), scipy.fft.irfft(spectra), strict=True)
    np.testing.assert_array_equal(fft.dct(samples), scipy.fft.dct(samples, norm="ortho"), strict=True)
    np.testing.assert_array_equal(fft.idct(samples), scipy.fft.idct(samples, norm="ortho"), strict=True)
