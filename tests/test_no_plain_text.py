"""No server takes a token from another machine, or sends it one, without TLS."""

import asyncio
import re
from dataclasses import replace
from itertools import count

import pytest

from micmesh.client import Client
from micmesh.client.failover import parse_urls
from micmesh.commands import archive_server
from micmesh.commands.cli import main
from micmesh.common import InputError
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import free_access, proxy

NEAR = "--archive nats://127.0.0.1:1"
DOOR = "door --state state"


@pytest.mark.parametrize(
    "line",
    [
        f"gateway aspen {NEAR} --host 0.0.0.0",
        "gateway aspen --archive tls://alder:4222,nats://birch:4222,tls://cedar:4222",
        f"{DOOR} aspen=http://127.0.0.1:1 {NEAR} --host 0.0.0.0",
        f"{DOOR} aspen=http://127.0.0.1:1 {NEAR} --host ::",
        f"{DOOR} aspen=https://alder:8700,http://birch:8700 {NEAR}",
        f"{DOOR} --rooms-file rooms {NEAR}",
        f"{DOOR} aspen=http://127.0.0.1:1 --archive nats://alder:4222,nats://birch:4222,nats://cedar:4222",
        "archive-server 0 --servers alder,birch,cedar --rooms aspen --disk disk",
    ],
)
def test_a_server_refuses_to_start(line, tmp_path, monkeypatch, capsys):
    def start(*_, **__):
        raise AssertionError("it has started")

    for what in "door.log_as_json", "gateway.stations.open_radio", "archive_server.Supervisor":
        monkeypatch.setattr(f"micmesh.commands.{what}", start)
    for name in "MICMESH_TOKEN", "MICMESH_ARCHIVE_TOKEN":
        monkeypatch.setenv(name, "only-for-tests-" * 2)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "rooms").write_text("aspen=http://alder:8700\n")
    assert main(line.split()) == 2 and "TLS" in capsys.readouterr().err
    with pytest.raises(AssertionError, match="it has started"):
        main([*line.split(), "--no-tls"])


@pytest.mark.parametrize("line", [f"{DOOR} aspen=http://127.0.0.1:1 {NEAR}", "captioner"])
@pytest.mark.parametrize("is_an_option", [True, False], ids=["--recogniser", "MICMESH_RECOGNISER"])
def test_a_server_sends_no_sound_to_a_recogniser_without_tls(line, is_an_option, tmp_path, monkeypatch, capsys):
    def start(*_, **__):
        raise AssertionError("it has started")

    for what in "door._try_recogniser", "door.log_as_json", "captioner.load_recogniser":
        monkeypatch.setattr(f"micmesh.commands.{what}", start)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MICMESH_RECOGNISER", "" if is_an_option else "http://alder:8000/v1#small")
    words = [*line.split(), *(["--recogniser", "http://alder:8000/v1#small"] if is_an_option else [])]
    assert main(words) == 2 and "TLS" in capsys.readouterr().err
    for allowed in ["--no-tls"], ["--recogniser", "https://alder:8000/v1"], ["--recogniser", "http://localhost:1/v1"]:
        with pytest.raises(AssertionError, match="it has started"):
            main([*words, *allowed])


@pytest.mark.parametrize("more", [[], ["--insecure-phones"]], ids=["plain", "with insecure phones"])
def test_a_host_refuses_such_a_recogniser_at_once_and_advises_no_option_that_it_lacks(
    more, tmp_path, monkeypatch, capsys
):
    """HR1."""

    def start(*_, **__):
        raise AssertionError("it has started")

    monkeypatch.setattr("micmesh.commands.host.holding", start)
    words = ["host", "--microphone", "none", "--interface", "lo", "--disk", str(tmp_path), *more]
    monkeypatch.setenv("MICMESH_RECOGNISER", "http://alder:8000/v1#small")
    assert main(words) == 2
    assert "https://" in (said := capsys.readouterr().err) and "--no-tls" not in said
    monkeypatch.setenv("MICMESH_RECOGNISER", "http://localhost:8000/v1#small")
    with pytest.raises(AssertionError, match="it has started"):
        main(words)


def test_a_gateway_needs_all_three_servers_of_an_archive_on_other_machines(capsys):
    assert main(["gateway", "aspen", "--archive", "tls://alder:4222", "--interface", "none"]) == 2
    assert "all three" in capsys.readouterr().err


def test_an_address_with_no_scheme_means_tls_unless_it_is_this_machines():
    urls = parse_urls("oak.venue:8700,192.0.2.7,localhost:8700,127.0.0.1,[::1]:8700,http://elm")
    assert [it.scheme for it in urls] == ["https"] * 2 + ["http"] * 4


@pytest.mark.parametrize("line", re.findall(r"micmesh (archive-server .*alder.*)", archive_server.__doc__), ids=count())
def test_the_examples_of_an_archive_server_have_tls(line):
    assert "--tls-cert" in line.split()


def test_a_client_that_speaks_plainly_to_a_proxy_with_a_certificate_is_told_so(tmp_path):
    async def ask():
        async with proxy({}, access := replace(free_access(), tls_cert=self_signed(tmp_path / "venue.pem"))):
            await Client(f"http://127.0.0.1:{access.port}").request("GET", "rooms")

    with pytest.raises(InputError, match="https:// and the name in its certificate"):
        asyncio.run(ask())
