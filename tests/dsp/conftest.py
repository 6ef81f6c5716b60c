"""Fixtures for the tests of signal processing."""

import pytest

from micmesh.dsp import native


@pytest.fixture(params=native.VARIANTS)
def each_variant(request):
    native.use(request.param)
    yield
    native.use(native.VARIANTS[0])


@pytest.fixture(params=["natives", "twins"])
def each_choice(request, monkeypatch):
    """A node makes the guard's choice by its kernel, and training by the twin."""
    key = "micmesh.dsp.guard._choice", "verdicts"
    monkeypatch.setitem(native.natives, key, getattr(native, request.param)[key])
