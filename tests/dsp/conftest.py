"""Fixtures for the tests of signal processing."""

import pytest

from micmesh.dsp import native


@pytest.fixture(params=native.VARIANTS)
def each_variant(request):
    native.use(request.param)
    yield
    native.use(native.VARIANTS[0])
