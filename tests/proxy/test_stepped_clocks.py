"""What a token may hear does not move when the proxy's machine has its clock set."""

import asyncio
import time
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from micmesh.proxy import tokens
from micmesh.proxy.admission import Admission
from micmesh.proxy.meetings import Meetings
from micmesh.proxy.tokens import Grant
from micmesh.web.access import HISTORY_FROM, Access, RefusalError
from tests.gateway.scripted_room import ScriptedRoom, venue
from tests.proxy.test_access import SECRET
from tests.proxy.test_lasting_access import issue

_true_time = time.time


class Door:
    """A proxy that has just started, and whose room has the true time."""

    def __init__(self, folder: Path) -> None:
        self.meetings = Meetings(folder)
        self.meetings.follow_clock("aspen", _true_time(), time.monotonic(), 7200)
        self.meeting = self.meetings.latest("aspen") or self.meetings.open(
            "aspen", "Board", 1, None, _true_time() - 3600
        )
        self.meetings.check("aspen", [])
        self._admission = Admission(Access(), ["aspen"], self.meetings, Mock(), (), Mock(), Mock())

    def history_from(self, grant: Grant) -> float:
        return float(asyncio.run(self._admission.history(grant, "aspen"))[HISTORY_FROM])


@pytest.mark.parametrize("step_s", [600, -600])
def test_a_step_of_the_proxys_clock_neither_opens_the_past_nor_silences_a_token(
    step_s: float, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    door, grant = Door(tmp_path), tokens.new_grant("AV", "audio", "aspen", 7200)
    monkeypatch.setattr(time, "time", lambda: _true_time() + step_s)
    assert grant.issued_at - 0.1 < door.history_from(grant) < _true_time() + 0.1


def test_a_token_from_a_clock_that_is_ahead_resumes_from_its_first_use_after_a_restart(tmp_path: Path) -> None:
    door = Door(tmp_path)
    grant = Grant("AV", "audio", "aspen", _true_time() + 600, round(_true_time() + 7200), "0" * 12)
    first = door.history_from(grant)
    asyncio.run(door.meetings.save(door.meeting))
    assert first < _true_time() + 0.1 and Door(tmp_path).history_from(grant) == first


def test_a_token_that_the_proxy_makes_while_its_clock_is_behind_hears_nothing_from_before(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> str:
        room = ScriptedRoom()
        monkeypatch.setattr(room, "clock", _true_time)
        async with venue(room, SECRET) as access:
            while not room.listening.state.revision:
                await asyncio.sleep(0.01)
            with monkeypatch.context() as behind:
                behind.setattr(time, "time", lambda: _true_time() - 600)
                return (await issue(access.url, "audio"))["token"]

    issued_at, grant = _true_time(), tokens.read(SECRET, asyncio.run(story()))
    assert grant and Door(tmp_path).history_from(grant) > issued_at - 1


def test_a_token_that_is_made_before_a_gateway_has_answered_hears_nothing_from_before(tmp_path: Path) -> None:
    """The proxy's clock was ten minutes slow then, and has been put right."""
    (meetings := Meetings(tmp_path / "unanswered")).clocks["aspen"].now()
    grant = Grant("AV", "audio", "aspen", _true_time() - 600, round(_true_time() + 7200), "0" * 12)
    since = Door(tmp_path).history_from(replace(grant, ahead_s=meetings.leads_s("aspen")))
    assert _true_time() - 60 < since < _true_time() + 0.1


def test_a_token_of_unknown_date_is_not_dated_by_a_guess_at_the_rooms_clock(tmp_path: Path) -> None:
    grant = Grant("AV", "audio", "aspen", _true_time() - 600, round(_true_time() + 7200), "0" * 12)
    (meetings := Meetings(tmp_path)).clocks["aspen"].now()
    admission = Admission(Access(), ["aspen"], meetings, Mock(), (), Mock(), Mock())
    with pytest.raises(RefusalError, match="has yet to tell its time"):
        asyncio.run(admission.history(replace(grant, ahead_s=meetings.leads_s("aspen")), "aspen"))
