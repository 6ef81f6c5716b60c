"""The web pages' files. They are served from memory, so that a flood of requests occupies no thread and no disk."""

import json
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import segno
from aiohttp import web
from yarl import URL

from micmesh.web.access import RefusalError

_FOLDER = Path(__file__).with_name("page")
_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
_POLICY = "default-src 'self'; img-src data:; media-src blob: 'self'; frame-ancestors 'none'; connect-src 'self'"
_HEADERS = {"Referrer-Policy": "same-origin", "X-Content-Type-Options": "nosniff", "Cache-Control": "no-cache"}


def page_routes(
    pages: Mapping[str, str],
    origins: Sequence[str],
    parts: Iterable[str] = ("*.css", "*.js"),
    reaches_a_gateway: Callable[[], bool] = lambda: True,
) -> list[web.RouteDef]:
    """`pages` has each path's file. The files that match `parts` are under /page/. A page may move on to `origins`."""
    files = {path: _FOLDER / name for path, name in pages.items()}
    files |= {f"/page/{file.name}": file for pattern in parts for file in _FOLDER.glob(pattern)}
    bodies = {path: (_read(file), _TYPES[file.suffix]) for path, file in files.items()}
    bodies["/page/proxies.js"] = f"export const PROXIES = {json.dumps([*origins])};\n".encode(), _TYPES[".js"]
    policy = " ".join([_POLICY, *origins, *(it.replace("http", "ws", 1) for it in origins)])
    headers = _HEADERS | {"Content-Security-Policy": policy}

    async def get(request: web.Request) -> web.StreamResponse:
        body, kind = bodies[request.path]
        return web.Response(body=body, content_type=kind, charset="utf-8", headers=headers)

    async def ping(request: web.Request) -> web.StreamResponse:
        return web.Response(status=503 if "gateway" in request.query and not reaches_a_gateway() else 204)

    return [web.get("/ping", ping), *(web.get(path, get) for path in bodies)]


def _read(file: Path) -> bytes:
    """A page that is no whole document goes in the frame that the staff's pages share."""
    body = file.read_bytes()
    if file.suffix != ".html" or body.startswith(b"<!doctype"):
        return body
    return (_FOLDER / "frame.html").read_bytes().replace(b"<!-- the page -->", body)


NO_PHONES = (
    "Other machines cannot read attendees' captions or lend a microphone, since no certificate protects them. Start "
    "`micmesh host` with --tls-cert, or with --insecure-phones if you trust everybody on the network with what is said."
)


def origin_of(request: web.Request) -> URL:
    """The address by which this client knows the proxy."""
    with suppress(ValueError):
        if re.fullmatch(r"([\w.-]{1,253}|\[[0-9a-fA-F:.]{2,45}\])(:[0-9]{1,5})?", request.host, re.ASCII):
            return URL(str(request.url.origin()))
    raise RefusalError(400, "the request's Host is not an address")


def link_to(page: URL, **secrets: str) -> str:
    """The secrets go after the #, where they stay out of every log and Referer."""
    return f"{page.with_path(page.path)}#{URL().with_query(secrets).raw_query_string}"


def link_and_qr(page: URL, **secrets: str) -> dict[str, str]:
    url = link_to(page, **secrets)
    return {"url": url, "qr": segno.make_qr(url).svg_data_uri(light="#fff", omitsize=True)}
