"""What a token may hear does not move when the proxy's machine has its clock set."""

import json
from unittest.mock import AsyncMock, Mock, patch

import pytest
from yarl import URL

from micmesh.proxy.access import tokens
from micmesh.proxy.access.admission import Admission
from micmesh.proxy.access.token_api import TokenApi
from micmesh.proxy.access.tokens import Grant
from micmesh.web.access import HISTORY_FROM, Access, RefusalError
from tests.life.machines import ROOM, Api, on
from tests.life.script import GATEWAYS, Script, scripted

_SECRET = "a secret that is only for tests"


async def _issue(it: Script) -> Grant:
    """At the proxy."""
    api = Api(
        TokenApi(AsyncMock(**{"issue.side_effect": lambda grant: grant}), _SECRET, it.venue.proxy.meetings).routes()
    )
    wish = json.dumps({"who": "AV", "role": "audio", "room": ROOM}).encode()
    with patch("micmesh.proxy.access.token_api.origin_of", lambda _: URL("http://venue")):
        _, answer = await on("proxy", api.ask("POST", URL("/v1/tokens"), wish))
    return tokens.read(_SECRET, json.loads(answer)["token"])


async def _history_from(it: Script, grant: Grant) -> float:
    async def ask() -> float:
        admission = Admission(Access(), [ROOM], it.venue.proxy.meetings, Mock(), (), Mock(), Mock())
        return float(admission.history(grant, ROOM)[HISTORY_FROM])

    return await on("proxy", ask())


@pytest.mark.parametrize("step_s", [600, -600])
@pytest.mark.parametrize("is_told", [False, True], ids=["at once", "after the gateway's next answer"])
@scripted
async def test_a_step_of_the_proxys_clock_neither_opens_the_past_nor_silences_a_token(
    it: Script, step_s: float, is_told: bool
) -> None:
    await it.open()
    await it.wait(20)
    grant = tokens.new_grant("AV", "audio", ROOM, 7200)
    it.faults.misdate("proxy", step_s)
    await it.wait(2 * is_told)
    assert grant.issued_at - 0.1 < await _history_from(it, grant) < it.venue.machines.true_date + 0.1


@scripted
async def test_a_token_from_a_clock_that_is_ahead_resumes_from_its_first_use_after_a_restart(it: Script) -> None:
    await it.open()
    now = it.venue.machines.true_date
    first = await _history_from(it, grant := Grant("AV", "audio", ROOM, now + 600, round(now + 7200), "0" * 12))
    await it.wait(2)
    await it.restart()
    assert first < now + 0.1 and await _history_from(it, grant) == pytest.approx(first, rel=0, abs=0.001)


@pytest.mark.parametrize("has_a_gateway_answered", [False, True])
@scripted
async def test_a_token_that_the_proxy_makes_while_its_clock_is_behind_hears_nothing_from_before(
    it: Script, has_a_gateway_answered: bool
) -> None:
    await it.open()
    it.faults.misdate("proxy", -600)
    async with it.without(*[GATEWAYS] * (not has_a_gateway_answered)):
        await it.restart()
        issued_at, grant = it.venue.machines.true_date, await _issue(it)
    await it.faults.heal_all()
    await it.wait(2)
    assert issued_at - 0.1 < await _history_from(it, grant) < it.venue.machines.true_date + 0.1


@scripted
async def test_a_token_of_unknown_date_is_not_dated_by_a_guess_at_the_rooms_clock(it: Script) -> None:
    await it.open()
    async with it.without(GATEWAYS):
        await it.restart()
        with pytest.raises(RefusalError, match="has yet to tell its time"):
            await _history_from(it, await _issue(it))


@scripted
async def test_a_first_use_before_the_meeting_opens_counts_after_a_restart(it: Script) -> None:
    """QL1: no gateway had answered when the token was made."""
    await it.wait(2)
    now = it.venue.machines.true_date
    grant = Grant("AV", "audio", ROOM, now, round(now + 7200), "0" * 12, ahead_s=((ROOM, tokens.UNKNOWN_LEAD_S),))
    await _history_from(it, grant)
    await it.open()
    await it.wait(20)
    await it.restart()
    assert await _history_from(it, grant) == pytest.approx(now, rel=0, abs=0.1)
