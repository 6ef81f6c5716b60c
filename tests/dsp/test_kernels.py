"""Each kernel, in each variant that this processor runs, computes what its numpy twin does, and checks its arrays.

The arguments are those that the kernels get in a small room.
"""

from collections import defaultdict
from copy import deepcopy
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp import native
from micmesh.dsp.clear.dereverberator import Dereverberator
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.mwf.spatial import Band, images
from micmesh.dsp.speaker.embedding import trained_net
from tests.dsp.toy_room import room

pytestmark = pytest.mark.virtual


def play(mics):
    scene, separator, channels = room(3, mics), Separator(), [(node, 0) for node in range(mics)]
    talkers, dereverberator = {100 + talker: (talker % mics, 0) for talker in range(3)}, Dereverberator(separator)
    separator.arrange(channels, talkers, talkers)
    separator.aim(scene.paths)
    for slot in range(108, 128):
        if slot == 124:
            separator.arrange(channels[::-1], talkers, talkers)
        separator.push({it: scene.mics[it[0], slot] for it in channels if slot < 122 or it != (3, 0)}, {})
        separator.fits([102, 999, 100])
        dereverberator.echoes(talkers)
        separator.learn()
        dereverberator.learn()
    fit = separator.filter.trace.fit
    images(fit.mic_whitened, separator.filter.model.bands[0], fit.sources, fit.power)  # as training does
    trained_net().embed(scene.mics[0, 20:26].ravel())


def calls_in(mics):
    """By kernel: the last arguments of each shape that it was given."""
    calls = defaultdict(dict)

    def recorder(key, function):
        def record(*arguments):
            calls[key][str([it if isinstance(it, bool) else np.shape(it) for it in leaves(arguments)])] = deepcopy(
                arguments
            )
            return function(*arguments)

        return record

    with patch.dict(native.natives, {key: recorder(key, function) for key, function in native.natives.items()}):
        play(mics)
    return {key: [*its.values()] for key, its in calls.items()}


def leaves(value):
    return [leaf for it in value for leaf in leaves(it)] if isinstance(value, tuple | list) else [value]


def numbers(value):
    """As `leaves`, with what a band's words stand for."""
    if isinstance(value, Band):
        return [value.precision, *(value.read(it, part) for it in range(len(value.places)) for part in range(2))]
    return [leaf for it in value for leaf in numbers(it)] if isinstance(value, tuple | list) else [value]


def replaced(value, old, new):
    if isinstance(value, tuple | list):
        return (list if isinstance(value, list) else tuple)(replaced(it, old, new) for it in value)
    return new if value is old else value


@pytest.fixture(scope="module", params=[(it, mics) for it in native.VARIANTS for mics in (5, 14)], ids=str)
def calls(request):
    native.use(request.param[0])
    yield calls_in(request.param[1])
    native.use(native.VARIANTS[0])


OF_THE_FILTER = "clear", "mwf", "native", "speaker"  # but for the resampler, which test_polyphase.py holds to its twin
each_kernel = pytest.mark.parametrize(
    "key",
    [it for it in native.twins if it[0].split(".")[2] in OF_THE_FILTER and "polyphase" not in it[0]],
    ids=lambda it: it[1],
)


@each_kernel
def test_a_kernel_matches_its_twin(calls, key):
    for arguments in calls[key][-2:] if "mwf" in key[0] else calls[key]:
        ours, theirs = deepcopy(arguments), deepcopy(arguments)
        results = (native.natives[key](*ours), ours), (native.twins[key](*theirs), theirs)
        for index, (got, expected) in enumerate(zip(*map(numbers, results), strict=True)):
            assert np.shape(got) == np.shape(expected)
            if expected is not None:
                got, expected = np.asarray(got, complex), np.asarray(expected, complex)
                slack = 1e-3 * abs(expected).sum() / max(expected.size, 1)
                np.testing.assert_allclose(got, expected, 2e-3, slack, equal_nan=False, err_msg=f"array {index}")


@pytest.mark.slow
@pytest.mark.parametrize("calls", [(it, mics) for it in native.VARIANTS for mics in (2, 7, 24)], indirect=True, ids=str)
def test_the_spatial_kernels_match_closely_from_two_microphones_to_the_most(calls):
    for key in (it for it in native.twins if it[0] == "micmesh.dsp.mwf._spatial"):
        ours, theirs = deepcopy(calls[key][-1]), deepcopy(calls[key][-1])
        results = (native.natives[key](*ours), ours), (native.twins[key](*theirs), theirs)
        for got, expected in zip(*map(numbers, results), strict=True):
            if expected is not None:
                got, expected = np.asarray(got, complex), np.asarray(expected, complex)
                slack = 1e-4 * abs(expected).max(initial=0)
                np.testing.assert_allclose(got, expected, 0, slack, equal_nan=False, err_msg=key[1])


@each_kernel
def test_a_kernel_refuses_wrong_arrays_and_indices(calls, key):
    arguments = calls[key][-1]
    for wrong in arguments[:-1], (*arguments, 0):
        with pytest.raises(ValueError, match="expected"):
            native.natives[key](*wrong)
    for array in (it for it in leaves(arguments) if isinstance(it, np.ndarray) and it.size):
        beyond = [array * 0 - 1, array + 10**10] if array.dtype == np.intp else []
        for wrong in array[None], np.zeros(array.shape, np.float16), *beyond:
            with pytest.raises(ValueError, match="expected"):
                native.natives[key](*replaced(arguments, array, wrong))


def test_an_array_that_is_too_short_is_refused_and_not_overrun(calls):
    key = "micmesh.dsp.mwf._spatial", "solve"
    for array in (it for it in leaves(calls[key][-1]) if isinstance(it, np.ndarray) and it.ndim > 1):
        with pytest.raises(ValueError, match="expected"):
            native.natives[key](*replaced(calls[key][-1], array, array[..., :-1, :].copy()))
