"""What every package may use: the input error, structured logs, the sample rate and array types.

The checker shares these with the nodes, so nothing here processes sound.
"""

import atexit
import hmac
import ipaddress
import json
import logging
import unicodedata
from queue import SimpleQueue
from typing import TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

RATE_HZ = 16_000
SPEED_M_S = 343.0

Samples: TypeAlias = NDArray[np.float32]  # full scale is 1
Floats: TypeAlias = NDArray[np.float64]
Point: TypeAlias = tuple[float, float, float]  # metres from a corner of the floor; the last is height

# All that a decoder may raise on bytes from outside. The last is what deep nesting causes.
MALFORMED = (ValueError, msgspec.DecodeError, RecursionError)

_REORDERING = frozenset(("LRE", "RLE", "LRO", "RLO", "PDF", "LRI", "RLI", "FSI", "PDI"))  # Unicode's bidi classes
_BUILT_IN_LOG_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message"}

IDEMPOTENCY_KEY = "Idempotency-Key"  # a header. Requests that have the same one act once, at whichever proxies.
TRY_NUMBER = "Micmesh-Try"  # another: 1 says that no other proxy has been sent that key yet


def timestamp(elapsed_s: float) -> str:
    seconds, milliseconds = divmod(max(0, round(1000 * elapsed_s)), 1000)
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}.{milliseconds:03}"


class InputError(Exception):
    """Bad input. The message is one line that names what is wrong and says what to do about it."""


class JsonLines(logging.Formatter):
    """Formats a log record as one JSON object. What a call passes as `extra` becomes fields of the object."""

    def format(self, record: logging.LogRecord) -> str:
        line = {"at": round(record.created, 3), "level": record.levelname.lower(), "event": record.getMessage()}
        line |= {name: value for name, value in vars(record).items() if name not in _BUILT_IN_LOG_FIELDS}
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


def _is_news(record: logging.LogRecord) -> bool:
    """Returns False for uvloop's report that TLS read on after a request was given up, and its socket closed."""
    error = record.exc_info[1] if record.exc_info else None
    is_of_a_closed_socket = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return not (is_of_a_closed_socket and record.getMessage().startswith("Fatal error on SSL protocol"))


def log_as_json(level: int = logging.INFO, *, in_a_thread: bool = False) -> None:
    """With `in_a_thread`, no caller waits for the log's disk or pipe. A crash may then lose the last lines."""
    handler: logging.Handler = logging.StreamHandler()
    if in_a_thread:
        from logging.handlers import QueueHandler, QueueListener  # here, since a node has no use for them

        lines = SimpleQueue[logging.LogRecord]()
        (listener := QueueListener(lines, handler)).start()
        atexit.register(listener.stop)
        handler = QueueHandler(lines)
    handler.setFormatter(JsonLines())
    handler.addFilter(_is_news)
    logging.basicConfig(level=level, handlers=[handler], force=True)


def to_pcm16(samples: Samples) -> NDArray[np.int16]:
    """What a 16-bit converter makes of the samples."""
    return np.rint(samples * 32768).clip(-32768, 32767).astype(np.int16)


def printable(text: str) -> str:
    """With no control characters, which a terminal would obey, and none that reorder the text after them."""
    kept = (it for it in text if unicodedata.bidirectional(it) not in _REORDERING)
    return " ".join("".join(" " if unicodedata.category(it) == "Cc" else it for it in kept).split())


def room_secret(secret: str, room: str) -> str:
    """What one room's gateway is given in place of a secret of the whole venue."""
    return hmac.digest(secret.encode(), b"room " + room.encode(errors="replace"), "sha256").hex()


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
