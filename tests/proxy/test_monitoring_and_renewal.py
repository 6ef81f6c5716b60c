"""What an unattended venue needs for a year: a harmless token for Prometheus, and certificates that are renewed."""

import asyncio
import shlex
import ssl
import time
from dataclasses import replace
from pathlib import Path

import aiohttp
import pytest

from micmesh.commands.cli import main
from micmesh.proxy.access import tokens
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, venue
from tests.proxy.test_access import MAY, SECRET, status, token

SCRAPE = (Path(__file__).parents[2] / "deploy/prometheus.yml").read_text()


@pytest.mark.slow
def test_the_token_for_prometheus_lasts_a_year_and_opens_only_the_metrics(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setenv("MICMESH_TOKEN", SECRET)
    assert main(shlex.split(SCRAPE.partition("#   micmesh ")[2].partition(">")[0])) == 0
    scraper = capsys.readouterr().out.strip()
    assert tokens.read(SECRET, scraper).expires_at > time.time() + 365 * 86_400
    assert main(["token", "metrics", "aspen", "--who", "Prometheus"]) == 2

    async def scrape(url: str, token: str) -> int:
        async with aiohttp.request("GET", f"{url}/metrics", headers={"Authorization": f"Bearer {token}"}) as answer:
            return answer.status

    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET) as access:
            offered = scraper, token("operate", "*"), token("audio", "*")
            assert [await scrape(access.url, it) for it in offered] == [200, 200, 403]
            for request in (*MAY, "GET rooms", "GET meetings", "GET tokens"):
                assert await status(access.url, request, scraper) == 403, request

    asyncio.run(story())


def test_a_renewed_certificate_is_served_at_once_and_a_broken_one_never(tmp_path: Path) -> None:
    old, new = (self_signed(tmp_path / name) for name in ("old.pem", "new.pem"))
    (served := tmp_path / "venue.pem").write_bytes(old.read_bytes())
    access = replace(free_access(SECRET), tls_cert=served)

    async def is_served(certificate: Path) -> bool:
        trusting = ssl.create_default_context(cafile=certificate)
        try:
            async with aiohttp.ClientSession() as session, session.get(f"{access.url}/", ssl=trusting) as page:
                return page.status == 200
        except aiohttp.ClientSSLError:
            return False

    async def story() -> None:
        async with proxy({"aspen": free_access().url}, access):
            assert await is_served(old) and not await is_served(new)
            served.write_bytes(new.read_bytes()[:-100])
            assert await is_served(old)
            served.unlink()
            assert await is_served(old)
            served.write_bytes(new.read_bytes())
            assert await is_served(new) and not await is_served(old)

    asyncio.run(story())
