"""The trained nets that a node's roles need. Any node may be given any role, and must then have them at hand."""

from micmesh.dsp.guard.net import trained_guard_weights
from micmesh.dsp.mwf.network import trained_weights
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.dsp.tracking.nets import load_weights


def load_the_nets(*, danse: bool) -> None:
    """Reads them all into memory, for as long as the process lasts.

    That takes as long as several frames. A new head would do it as its first talker begins, or as it takes over.
    """
    trained_weights(danse)
    trained_guard_weights()
    trained_net()
    load_weights()
