"""A frame that is on time does not leave behind a burst of late ones until the client has read those."""

import asyncio
from collections.abc import Sequence
from unittest.mock import AsyncMock

from msgspec.structs import replace

from micmesh.events import Event, Frame, Saved
from micmesh.gateway.api.catch_up import CatchUp

ON_TIME = Frame("aspen", "1", 0, 1, (1,), (), 1, False, False, 1024, "", 0, 0)
LATE = replace(ON_TIME, late=True)


def waits(frames: Sequence[Event]) -> list[int]:
    """The places of the frames that waited for the client."""

    async def story() -> list[int]:
        catch_up = CatchUp(socket := AsyncMock())
        socket.ping.side_effect = catch_up.on_pong
        return [place for place, frame in enumerate(frames) if await catch_up.before(frame)]

    return asyncio.run(story())


def test_the_gateway_waits_after_every_burst_and_not_only_the_first() -> None:
    assert waits(([LATE] * 40 + [ON_TIME] * 10) * 3) == [40, 90, 140]


def test_a_client_that_has_just_connected_is_waited_for_after_a_small_burst_too() -> None:
    assert waits([LATE] * 18 + [ON_TIME] * 2) == [18]


def test_late_frames_that_come_singly_cause_no_wait() -> None:
    assert waits([LATE, ON_TIME, ON_TIME] * 100) == []


def test_the_gateway_waits_after_a_burst_of_saved_too() -> None:
    burst: list[Event] = [Saved("aspen", "1", seq, "", (1, 2)) for seq in range(600)]
    assert waits([*burst, ON_TIME, ON_TIME]) == [600]


def test_a_seconds_saved_of_sixteen_talkers_causes_no_wait() -> None:
    second: list[Event] = [*[Saved("aspen", "1", 0, "", (1, 2))] * 250, *[ON_TIME] * 250]
    assert waits(second * 10) == []


def test_a_client_that_has_just_resumed_is_waited_for_after_its_saved_and_one_late_frame() -> None:
    missed: list[Event] = [Saved("aspen", "1", seq, "", (1, 2)) for seq in range(102)]
    assert waits([*missed, LATE, ON_TIME, ON_TIME]) == [103]
