"""A venue whose machines disagree about the date."""

from pathlib import Path

import pytest

from micmesh.events import Frame
from tests.field.machines import needs_machines
from tests.field.site import tell
from tests.stories.hall import Hall

pytestmark = [pytest.mark.slow, pytest.mark.whole_room, needs_machines]

_YEAR_S = 365 * 86_400


def test_a_new_room_takes_its_time_from_its_gateway_though_the_proxy_is_a_year_ahead(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        hall.set_clock("door", _YEAR_S)
        await hall.begin(saved=50)

    got = tell(story, Hall(tmp_path, gateways=1)).got["events"]
    assert abs(max(frame.captured_at - at for at, frame in got if isinstance(frame, Frame))) < 3600
