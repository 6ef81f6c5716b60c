"""No node is in two streams of one epoch, whatever microphone a fallback takes."""

from collections import defaultdict

import pytest

from micmesh.events import Groups
from micmesh.lab.fuzz.stubbed_room import StubbedRoom


@pytest.mark.slow
def test_a_fallback_on_another_groups_node_has_an_epoch_of_its_own_and_its_stream_returns_to_the_plans() -> None:
    with StubbedRoom(nodes=6, talkers=2) as room:
        for _ in range(3):
            room.run(3)
            for node in min([it for it, _ in room.notices if isinstance(it, Groups)][-1].groups.values()):
                room.strike(do="partition", target=node, for_s=2)
        room.run(12)
    plans = {it.epoch: it.groups for it, _ in room.notices if isinstance(it, Groups)}
    streams_of, epochs = defaultdict(set), defaultdict(list)
    for frame, _ in room.frames:
        assert frame.epoch not in plans or {*frame.nodes} <= {*plans[frame.epoch].get(frame.stream, ())}
        epochs[frame.stream].append(frame.epoch)
        for node in frame.nodes:
            streams_of[frame.epoch, node].add(frame.stream)
    assert all(len(it) == 1 for it in streams_of.values()) and all(it == sorted(it) for it in epochs.values())
    assert all(frame.epoch in plans for frame, at in room.frames if at > room.now - 1)
