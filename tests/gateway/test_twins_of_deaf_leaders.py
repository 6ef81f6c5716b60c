"""A real station hears its own datagrams, over the loopback. They show nothing of its radio."""

from unittest.mock import patch

import pytest

from micmesh.lab.emulation.channel import Reception
from tests.gateway.test_twins import late_since, paired_room

pytestmark = pytest.mark.virtual


def test_a_leader_that_hears_only_itself_is_replaced_at_once() -> None:
    with paired_room(loss=0) as (room, causes):
        leader, transmit = room.world.faults.observer.gateway, room.world.channel.transmit

        def deafened(sender: int, topic: int, size: int, at_s: float) -> list[Reception]:
            others = [reception for reception in transmit(sender, topic, size, at_s) if reception[0] != leader]
            return [*others, (leader, at_s, at_s, False)] if sender == leader else others

        struck_at = room.now
        with patch.object(room.world.channel, "transmit", deafened):
            room.run(1)
        assert causes == ["cut off"] and not late_since(room, struck_at)
