"""The status names each microphone that is set aside, and says when too few are left to find anybody."""

from tests.trust.watched_room import WatchedRoom


def test_the_status_says_which_microphones_are_set_aside_and_why():
    with WatchedRoom(nodes=3) as room:
        room.run(2)
        room.node(room.plan.coordinator)._coordinator._finder.faults = {0: "noisy", 2: "dead"}
        room.run(6)
        status = room.status
    assert [(node.faulty, node.fault) for node in status.nodes] == [(True, "noisy"), (False, None), (True, "dead")]
    troubles = "; ".join(status.troubles)
    assert "2 of 3 microphones faulty" in troubles and "0 (noisy)" in troubles and "2 (dead)" in troubles
    assert "fewer than two microphones work (1)" in troubles
