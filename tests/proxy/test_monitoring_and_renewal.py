"""What an unattended venue needs for a year: a harmless token for Prometheus, and certificates that are renewed."""

import asyncio
import codecs
import shlex
import ssl
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import aiohttp
import pytest

from micmesh.commands.cli import main
from micmesh.proxy.access import tokens
from micmesh.web.certificate import LastGoodPair, server_context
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


@pytest.mark.slow
@pytest.mark.parametrize("flaw", ["not yet valid", "half written"])
def test_a_child_that_starts_during_a_bad_renewal_has_the_last_good_certificate(tmp_path: Path, flaw: str) -> None:
    """QO6: the attendees' server starts when its first visitor comes."""
    old, new = self_signed(tmp_path / "old.pem"), self_signed(tmp_path / "new.pem", in_days=3)
    (served := tmp_path / "venue.pem").write_bytes(old.read_bytes())
    access, port = replace(free_access(SECRET), tls_cert=served), free_access().port

    async def story() -> None:
        async with proxy({"aspen": free_access().url}, access, attendee_port=port), asyncio.timeout(60):
            served.write_bytes(new.read_bytes() if flaw == "not yet valid" else new.read_bytes()[:-100])
            _, writer = await asyncio.open_connection("127.0.0.1", port, ssl=ssl.create_default_context(cafile=old))
            writer.close()

    asyncio.run(story())


def test_the_pair_for_children_follows_each_good_renewal(tmp_path: Path) -> None:
    served = self_signed(tmp_path / "venue.pem")
    with closing(LastGoodPair(served, None)) as pair:
        good = self_signed(served).read_bytes()
        pair._follow_a_renewal()
        self_signed(served, in_days=3)
        pair._follow_a_renewal()
        assert Path(f"/proc/self/fd/{pair.fileno}").read_bytes().strip() == good.strip()


@pytest.mark.parametrize("oddity", ["byte order marks", "an old key beside the certificate", "an old certificate"])
def test_a_child_can_use_any_two_files_that_its_parent_can(tmp_path: Path, oddity: str) -> None:
    """QO9: OpenSSL takes the first key of a file, and skips a byte order mark only where a file begins."""

    def new_pair() -> tuple[bytes, bytes]:
        certificate, end, key = self_signed(tmp_path / "both.pem").read_bytes().partition(b"END CERTIFICATE-----\n")
        return certificate + end, key

    (certificate, key), (old_certificate, old_key) = new_pair(), new_pair()
    contents = {
        "byte order marks": (codecs.BOM_UTF8 + certificate, codecs.BOM_UTF8 + key),
        "an old key beside the certificate": (certificate + old_key, key),
        "an old certificate": (certificate, old_certificate + key),
    }
    files = tmp_path / "certificate.pem", tmp_path / "key.pem"
    for file, content in zip(files, contents[oddity], strict=True):
        file.write_bytes(content)
    with closing(LastGoodPair(*files)) as pair:
        server_context(*files, pair.fileno)
        assert Path(f"/proc/self/fd/{pair.fileno}").read_bytes() == certificate + key
