"""Mutes and closes in a venue whose machines are cut off from each other, or lose power."""

from asyncio import sleep
from pathlib import Path

import pytest

from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import Site, play

pytestmark = [pytest.mark.slow, needs_machines]


def test_what_the_other_gateway_saved_of_a_mute_is_erased_though_a_node_is_off(tmp_path: Path) -> None:
    async def story(site: Site) -> None:
        old, new = site.sides(await site.begin(), servers=2)
        site.power_off(site.nodes[0])
        site.cut(old, [*new, "door"])
        await sleep(8)
        await site.order("mute")
        await sleep(15)
        site.heal()
        await site.finish(20)

    assert not broken(play(story, tmp_path), "mute", "crash")
