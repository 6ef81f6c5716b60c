"""A program with a token does not queue behind a flood from its own address."""

import asyncio
import selectors
import socket
import ssl
from contextlib import ExitStack, suppress
from dataclasses import replace

import pytest

from micmesh.client import Client
from micmesh.passes import Passes, showing_passes
from micmesh.web.connections import file_limit
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import free_access, proxy
from tests.proxy.test_access import SECRET
from tests.proxy.test_floods import _copier_on_this_loop, tls_greeting

__all__ = ["_copier_on_this_loop"]


def greeting_with(token):
    with suppress(ssl.SSLWantReadError):
        showing_passes(token).wrap_bio(ssl.MemoryBIO(), sent := ssl.MemoryBIO(), server_hostname="x").do_handshake()
    return sent.read()


def test_a_pass_works_once_and_only_for_a_token_that_was_admitted():
    (passes := Passes()).remember(SECRET)
    first, second = greeting_with(SECRET), greeting_with(SECRET)
    assert passes.holder_of(first) == passes.holder_of(second) is not None and SECRET.encode() not in first
    at = (third := greeting_with(SECRET)).index(b"micmesh-") + 25
    forged = third[:at] + b"0" * 16 + third[at + 16 :]
    assert not any(map(passes.holder_of, [first, forged, greeting_with("a guess"), tls_greeting(), b""]))


@pytest.mark.usefixtures("_copier_on_this_loop")
def test_the_python_client_passes_a_flood_from_its_own_address_that_goes_on(tmp_path, monkeypatch):
    async def story():
        async with proxy({}, outer := replace(free_access(SECRET), tls_cert=pem)):
            await Client(outer.url, SECRET).request("GET", "tokens")
            with ExitStack() as held, selectors.DefaultSelector() as answers:

                def connect(count):
                    return [held.enter_context(socket.create_connection((outer.host, outer.port))) for _ in count]

                def amid_the_flood(*arguments, wrap_bio=ssl.SSLContext.wrap_bio, **named):
                    """The client has just connected, and is about to greet."""
                    monkeypatch.setattr(ssl.SSLContext, "wrap_bio", wrap_bio)
                    for stranger in earlier + connect(range(200)):
                        answers.register(stranger, selectors.EVENT_READ)
                        stranger.sendall(greeting)
                    return wrap_bio(*arguments, **named)

                earlier = connect(range(200))
                monkeypatch.setattr(ssl.SSLContext, "wrap_bio", amid_the_flood)
                await Client(outer.url, SECRET).request("GET", "tokens")
                return len(answers.select(0))

    file_limit()
    greeting, pem = tls_greeting(), self_signed(tmp_path / "venue.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(pem))
    assert asyncio.run(story()) < 200, "greetings that were answered first"
