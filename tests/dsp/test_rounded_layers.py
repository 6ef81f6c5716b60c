"""Training follows the network in floats, and nodes run its wide layers in bytes. See journal/fused-filter.md."""

import numpy as np
import pytest

from micmesh.dsp.mwf.grid import analyse
from micmesh.dsp.mwf.network import Network, Weights, trained_weights
from micmesh.dsp.mwf.separator import Separator
from tests.dsp.toy_room import room


def voice_by(network):
    separator, channels = Separator(network), [(node, 0) for node in range(6)]
    separator.arrange(channels, {100 + talker: (talker, 0) for talker in range(3)}, [100])
    for slot in range(120, 130):
        separator.push(dict(zip(channels, room().mics[:, slot], strict=True)), {})
    frames = (analyse(room().mics[:, slot : slot + 2].reshape(6, -1)) for slot in range(129, 169))
    return np.array(
        [
            separator.filter.separate(it, np.ones(6, bool), [0]).voices / separator.filter.trace.seen.amplitude
            for it in frames
        ]
    )


@pytest.mark.usefixtures("each_variant")
def test_the_filter_that_nodes_run_gives_the_voice_of_the_one_that_is_trained():
    """The error is -37 dB with AVX2, whose inputs have seven bits, and under -40 dB otherwise."""
    trained = voice_by(Network(Weights(trained_weights(), may_round=False)))
    assert np.linalg.norm(voice_by(Network()) - trained) < 10 ** (-32 / 20) * np.linalg.norm(trained)
