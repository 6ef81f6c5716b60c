"""The head of a gateway's answer is written afresh, since a browser gives the proxy's site the staff's tokens.

Otherwise a stolen gateway could serve a page, or keep the connection open and be sent the browser's next request.
"""

import re
from http.client import responses

_STATUS_LINE = re.compile(rb"HTTP/1\.1 (101|[245][0-9][0-9]) ")
_KEPT_HEADER = re.compile(rb"(?<=\n)(?:content-length|sec-websocket-accept): [a-z0-9+/=]+\r\n", re.IGNORECASE)
_SWITCHING = b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
_ONLY_JSON = (
    b"Content-Type: application/json\r\nX-Content-Type-Options: nosniff\r\nContent-Security-Policy: sandbox\r\n"
    b"Cache-Control: no-store\r\nConnection: close\r\n"
)
_MOST_HEAD_BYTES = 8192


def rewritten(received: bytes, *, may_switch: bool) -> tuple[int, bytes] | None:
    """The status, and what the client is sent, which is nothing if the answer is improper. None until it has a head."""
    head, end, body = received.partition(b"\r\n\r\n")
    if not end and len(head) < _MOST_HEAD_BYTES:
        return None
    line = _STATUS_LINE.match(head)
    if not (end and line) or ((status := int(line[1])) == 101 and not may_switch):
        return 502, b""
    start = _SWITCHING if status == 101 else f"HTTP/1.1 {status} {responses.get(status, '')}\r\n".encode() + _ONLY_JSON
    return status, b"".join([start, *_KEPT_HEADER.findall(head + b"\r\n"), b"\r\n", body])
