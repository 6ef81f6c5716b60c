"""What clients get when a venue's network splits, and a gateway leads on each side."""

from asyncio import sleep
from pathlib import Path

import pytest

from tests.field.judge import HIDDEN, broken
from tests.field.machines import needs_machines
from tests.field.site import Site, play

pytestmark = [pytest.mark.slow, pytest.mark.whole_room, needs_machines]


async def cut_the_power_of_the_side_that_took_over(site: Site) -> None:
    old, new = site.sides(await site.begin(), servers=2)
    site.cut([*old, "door"], new)
    await sleep(7)
    site.power_off(*new)
    await sleep(20)
    site.heal()
    site.start(*new)
    await site.finish(25, until_saved=True)


def test_a_room_is_heard_after_the_side_that_took_it_over_has_lost_power(tmp_path: Path) -> None:
    assert not broken(
        play(cut_the_power_of_the_side_that_took_over, tmp_path), "events: not live again", *HIDDEN, "crash"
    )


def test_epochs_do_not_fall_when_the_proxy_loses_the_newer_leader(tmp_path: Path) -> None:
    async def story(site: Site) -> None:
        old, new = site.sides(await site.begin(), servers=2)
        site.cut(old, new)
        await sleep(12)
        site.cut(["door"], new)
        await sleep(20)
        site.heal()
        await site.finish(25, until_saved=True)

    assert not broken(play(story, tmp_path), "epoch falls", "after its stream was taken over", *HIDDEN, "crash")
