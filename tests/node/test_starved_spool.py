"""In a starved room, most spares put off writing their sound while a gateway is only behind."""

from unittest.mock import Mock

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.sender.spool import AudioSpool
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Progress, ReplicaSet
from micmesh.protocol.plan import GATEWAY_ID

FIRST_SLOT = 1000


@pytest.mark.parametrize(
    ("node", "sends", "is_starved", "is_announced", "waits_s"),
    [
        (3, False, False, True, 6),
        (3, False, True, True, 28),
        (3, True, True, True, 6),
        (8, False, True, True, 6),
        (3, False, True, False, 6),
    ],
)
def test_all_that_the_gateway_needs_is_written_in_the_end(node, sends, is_starved, is_announced, waits_s) -> None:
    time = Mock(time_base=1, is_starved=is_starved, room_s=lambda at_s: at_s, local_s=lambda at_s: at_s)
    spool, coded_at = AudioSpool(Mock(me=node), time, {}), dict[int, int]()
    announcement = ReplicaSet(1, 1, (), progress=Progress(time_base=1, needed_from_slot=FIRST_SLOT))

    def code(slots: range) -> dict[int, bytes]:
        coded_at.update(dict.fromkeys(slots, slot))
        return dict.fromkeys(slots, b"sound")

    for slot in range(FIRST_SLOT, FIRST_SLOT + 600):
        spool.step(slot, slot, code, sends)
        if is_announced or slot == FIRST_SLOT:
            spool.receive(Heard(GATEWAY_ID, announcement, slot * SLOT_S))
    assert (min(coded_at.values()) - FIRST_SLOT) * SLOT_S == pytest.approx(waits_s, abs=0.2)
    assert coded_at.keys() >= {*range(FIRST_SLOT, FIRST_SLOT + 550)}
