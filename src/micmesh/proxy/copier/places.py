"""Follows what one client has been sent, and writes the request that resumes exactly there."""

from collections import deque
from typing import Protocol

from yarl import URL

from micmesh.client.progress import Progress
from micmesh.events import EarlierGroups, Event, Frame, Groups, Joined, Saved, from_message
from micmesh.proxy.copier.websocket import BINARY, TEXT, Message, binary
from micmesh.web.access import LABELLED_FROM

# A stolen gateway must not fill the memory that all rooms share.
_MOST_LABEL_BYTES = 1024
_MOST_STREAMS = 600  # that is also about what a request's line holds
_MOST_SAMPLES = 16_000
_PLANS_REMEMBERED = 64


class Place(Protocol):
    is_known: bool  # if not, the client must resume by itself

    def passed(self, message: Message) -> bytes:
        """Returns what the client is sent for a gateway's message. Raises ValueError if it must be cut off."""

    def request(self) -> bytes:
        """Returns what to ask a gateway for."""


def place_for(request: bytes) -> Place:
    _, target, rest = request.split(b" ", 2)
    url = URL(target.decode("latin-1"), encoded=True)
    return PcmPlace(request) if url.name == "pcm" else FeedPlace(url, rest)


class FeedPlace:
    """In `/live`. It resumes with the parameters that the client uses, since they decide how its events are paced.

    It also asks when a fresh client joined. From young streams alone, a gateway might take it for a reader of the past.
    """

    def __init__(self, url: URL, rest_of_request: bytes) -> None:
        self.is_known = True
        self._url, self._rest_of_request = url, rest_of_request
        self._query = {name: url.query[name] for name in url.query}
        self._asks_when = "from" not in self._query and "since" not in self._query
        if self._asks_when:
            self._query["proxy_since"] = "now"
            self._url = url.with_query(self._query)
        self._progress = Progress(from_start=False)
        self._epochs = deque[int](maxlen=_PLANS_REMEMBERED)  # of the last plans that it has been sent
        self._requests = 0
        self._saves_are_known = "saved" in self._query or not self._query.get("from")
        try:
            self._progress.go_to(self._query)
        except ValueError:  # the gateway will refuse it
            self.is_known = False

    def passed(self, message: Message) -> bytes:
        if not self.is_known or message.kind not in (TEXT, BINARY):
            return message.raw
        try:
            if message.kind == BINARY:
                labels = message.raw[message.body_at : message.raw.index(b"\n", message.body_at)]
                event = from_message(labels)
            else:
                event = from_message((labels := message.body).decode())
        except ValueError:  # it may be a later version's, and only a frame would move the place
            self.is_known = message.kind == TEXT
            return message.raw
        is_too_long = len(labels) > _MOST_LABEL_BYTES and not isinstance(event, Groups | EarlierGroups)
        if is_too_long or self._progress.streams > _MOST_STREAMS:
            self.is_known = False
            return message.raw
        is_new = self._record(event)
        if self._asks_when and isinstance(event, Joined):
            return b""
        return message.raw if is_new or self._requests == 1 else b""

    def request(self) -> bytes:
        self._requests += 1
        url = self._url if self._requests == 1 else self._url.with_query(self._moved_query())
        return b" ".join([b"GET", url.raw_path_qs.encode("latin-1"), self._rest_of_request])

    def _record(self, event: Event) -> bool:
        """Returns whether it is new. A resume repeats whatever is in doubt, and this client has not asked for one."""
        if isinstance(event, Groups | EarlierGroups):
            if event.epoch in self._epochs:
                return False
            self._epochs.append(event.epoch)
        may_repeat = not (self._saves_are_known and isinstance(event, Saved))
        return not (may_repeat and self._progress.has_had(event)) and self._progress.record(event)

    def _moved_query(self) -> dict[str, str]:
        own, moved = self._query, self._progress.query()
        if "from" not in moved:  # it has had nothing
            return own
        if "epoch" not in own and own.get("since") != "now":
            del moved["epoch"]
        if not self._saves_are_known:
            moved.pop("saved", None)
        if "unsaved" in own and "unsaved" in moved:
            moved["unsaved"] = min(own["unsaved"], moved["unsaved"], key=float)
        return own | moved


class PcmPlace:
    """In `/streams/STREAM/pcm`. Plain PCM has no place in it, so the gateway is asked for labels, and they go here."""

    def __init__(self, request: bytes) -> None:
        self.is_known = True
        self._request = request
        self._from = "now"

    def passed(self, message: Message) -> bytes:
        if message.kind != BINARY:
            return message.raw
        frame = from_message(message.body)
        if not isinstance(frame, Frame) or not 0 <= frame.samples <= _MOST_SAMPLES:
            raise ValueError("not a frame")
        self._from = f"{frame.stream}:{frame.seq + 1}"
        self.is_known = len(self._from) < _MOST_LABEL_BYTES and self._from.isascii() and self._from.isprintable()
        return binary(frame.pcm)

    def request(self) -> bytes:
        return self._request.replace(b"\r\n", f"\r\n{LABELLED_FROM}: {self._from}\r\n".encode(), 1)
