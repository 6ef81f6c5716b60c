"""Options that several commands share: where a server listens, and how a client or an archivist reaches one."""

import argparse
import os
import re
from collections.abc import Iterable
from pathlib import Path

from micmesh.archive.deliverable.wishes import USUAL_LUFS
from micmesh.client.failover import DEFAULT_URL, parse_url
from micmesh.client.live import Client
from micmesh.common import InputError, is_loopback
from micmesh.web.access import Access

_SHORTEST_SECRET = 20
_WAY_OUT = "or give --no-tls if a VPN encrypts that network"
_WITH_TLS = {"http": "https", "nats": "tls"}


def add_client_arguments(parser: argparse.ArgumentParser) -> None:
    add_url(parser)
    _add_token(parser)


def add_url(parser: argparse.ArgumentParser) -> None:
    meaning = "of the venue's proxy, or of several, of which any will do (default: %(default)s)"
    parser.add_argument("--url", default=DEFAULT_URL, metavar="URL,...", help=meaning)


def add_ungated(parser: argparse.ArgumentParser) -> None:
    # It keeps the 0.14% of a talker's own energy that the gate mutes. It is off since word errors are then 27.8%, and
    # not 26.9%. Turn it on for the exact frames, as for evidence or further processing. See journal/gate.md.
    meaning = "give every frame exactly, and do not mute a stream between its talker's turns"
    parser.add_argument("--ungated", action="store_true", help=meaning)


def add_recogniser(parser: argparse.ArgumentParser) -> None:
    # openai/whisper-small takes a third of the default's CPU, and moonshine a tenth. They are off since they make 1.3
    # and 1.9 times the errors. Name one on a machine that falls behind. See journal/recogniser.md.
    meaning = "a Whisper model or its folder, a server's URL, moonshine, or MODULE:NAME; see docs/reference/options.md"
    parser.add_argument("--recogniser", metavar="NAME", help=meaning)


def add_deliverable(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--loudness", default=f"{USUAL_LUFS:g}", metavar="LUFS", help="of the mix (default: %(default)s)"
    )
    # It makes an export several times as quick and as small. It is off since people want the client's folder. Turn it
    # on for a program that reads only the FLAC files. See journal/deliverable.md.
    parser.add_argument("--streams-only", action="store_true", help="leave out the client's folder of 48 kHz files")
    meaning = "write room.flac, which has every aside (default: unless --streams-only)"
    parser.add_argument("--room-track", action=argparse.BooleanOptionalAction, help=meaning)


def add_clear(parser: argparse.ArgumentParser, *, default: bool) -> None:
    # The clear signal had 5.8 ± 1.0 points fewer word errors than the stream, in replays of captions. It is off, except
    # for captions, since it keeps no 1 dB promise, is not saved, and takes 46 to 135 kbps and 0.16 to 0.36 cores. Turn
    # it on for a listener or a recogniser. See journal/clear.md.
    meaning = "use the clear signal, which has no guard and no late echoes, and not the stream that is archived"
    parser.add_argument("--clear", action=argparse.BooleanOptionalAction, default=default, help=meaning)


def client_from(arguments: argparse.Namespace) -> Client:
    return Client(arguments.url, arguments.token)


def add_server_arguments(parser: argparse.ArgumentParser) -> None:
    default = Access()
    parser.add_argument("--host", default=default.host, help="where to listen; any but loopback needs a token and TLS")
    parser.add_argument("--port", default=default.port, type=int, help="default: %(default)s")
    _add_token(parser)
    add_tls_arguments(parser)
    add_no_tls(parser)


def add_no_tls(parser: argparse.ArgumentParser) -> None:
    # It spares the certificates, which is no gain that can be measured. It is off since tokens and sound then cross the
    # network as they are. Turn it on inside a VPN. See journal/bugs/WK29-host-spoke-plain-http.md.
    parser.add_argument("--no-tls", action="store_true", help="need no TLS between machines, as inside a VPN")


def require_tls(arguments: argparse.Namespace, host: str, peers: Iterable[str] = ()) -> None:
    """Of a server that listens on that host, and sends its secrets to those URLs."""
    if arguments.no_tls:
        return
    if not (is_loopback(host) or arguments.tls_cert):
        raise InputError(f"listening on {host!r} needs TLS; give --tls-cert (see docs/manual/venue.md), {_WAY_OUT}")
    for url in peers:
        _require_tls_to(url, _WAY_OUT)


def require_tls_to_the_recogniser(arguments: argparse.Namespace) -> None:
    """Of a server, whose recogniser may be another server. That gets sound, and a key."""
    require_tls(arguments, "localhost", [_recogniser_url(arguments.recogniser)])


def require_tls_to_a_hosts_recogniser() -> None:
    """`micmesh host` has no option for that, and its proxy would advise one."""
    _require_tls_to(_recogniser_url(None), "or reach it through a tunnel on localhost")


def _recogniser_url(given: str | None) -> str:
    """Returns an empty string if the recogniser is no server."""
    name = given or os.environ.get("MICMESH_RECOGNISER", "")
    return name.partition("#")[0] if "://" in name else ""


def _require_tls_to(url: str, way_out: str) -> None:
    if (safe := _WITH_TLS.get(url.partition("://")[0])) and _is_elsewhere(url):
        raise InputError(f"{url} is another machine, and needs TLS; write it with {safe}://, {way_out}")


def add_tls_arguments(parser: argparse.ArgumentParser) -> None:
    # TLS keeps tokens and sound from being read on the network. Frames came as soon with it, in 175 ms against 174, but
    # a flood of greetings can then delay a mute. It is off since it needs a certificate. A server needs it wherever
    # clients are on other machines. See journal/floods.md.
    parser.add_argument("--tls-cert", type=Path, metavar="PEM", help="speak TLS, with this certificate")
    parser.add_argument("--tls-key", type=Path, metavar="PEM", help="its key, if that is a file of its own")


def access_from(arguments: argparse.Namespace) -> Access:
    return Access(arguments.host, arguments.port, arguments.token, arguments.tls_cert, arguments.tls_key)


def require_strong(secret: str | None) -> None:
    """Every attendee's token is signed with it, so anyone could try guesses at leisure."""
    if secret and len(secret) < _SHORTEST_SECRET:
        raise InputError(
            f"the venue's secret needs {_SHORTEST_SECRET} characters; make one with `openssl rand -hex 24`"
        )


def archive_urls(written: str) -> list[str]:
    if not all(re.fullmatch(r"(nats|tls)://[^/]+", url) for url in written.split(",")):
        raise InputError("write --archive as tls://HOST:PORT,tls://HOST:PORT,tls://HOST:PORT, or with nats://")
    urls = written.split(",")
    if len({*urls}) != 3 and any(map(_is_elsewhere, urls)):
        raise InputError("--archive must name all three servers, or what is called saved may be on only one")
    return urls


def _is_elsewhere(url: str) -> bool:
    return not is_loopback(parse_url(url.partition("://")[2]).host or "")


def _add_token(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--token", default=os.environ.get("MICMESH_TOKEN"), help="better given as MICMESH_TOKEN, which `ps` hides"
    )
