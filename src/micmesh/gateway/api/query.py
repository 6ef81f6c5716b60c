"""What a client of the live API says of itself, parsed and checked. `translator` works out what follows from it."""

import math
import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Self

from micmesh.web.access import RefusalError

_POSITION = re.compile(r"([^:,]{1,64}):([0-9]{1,15})")
_WHOLE_NUMBER = re.compile(r"[0-9]{1,19}")
_TIME = re.compile(r"[0-9]{1,12}(\.[0-9]{1,20})?")


@dataclass(frozen=True, kw_only=True)
class Query:
    """None stands for a parameter that the client has left out. See docs/reference/live-api.md."""

    is_fresh: bool = False  # it gives no `from=`
    asks_when: bool = False  # it is fresh, and wants a `joined`
    proxy_asks_when: bool = False  # its proxy wants one, to resume it by. The client itself is paced as any other
    frames: Mapping[str, int] = field(default_factory=dict)  # by stream, the next seq that it wants
    saves: Mapping[str, int] | None = None
    epoch: int | None = None
    term: int | None = None  # of the gateway that it first joined
    since: float | None = None  # when it did, by that gateway's clock; minus infinity for the whole history
    has_forgotten: bool = False  # it leaves out some streams that it has had, though it gives `since`
    unsaved_from: float = math.inf  # it may lack the `saved` of frames from then on, in the streams that it leaves out

    @classmethod
    def parse(cls, parameters: Mapping[str, str]) -> Self:
        """Raises RefusalError."""
        if "from" not in parameters:
            if parameters.get("since", "now") != "now":
                raise RefusalError(400, "without from=, since= must be now")
            return cls(is_fresh=True, asks_when="since" in parameters, proxy_asks_when="proxy_since" in parameters)
        since = _time(parameters, "since", "with from=, since= must be 0, or the time that `joined` gave")
        unsaved_from = _time(parameters, "unsaved", "unsaved= must be a Unix time")
        if "term" in parameters and since is None:
            raise RefusalError(400, "term= goes with since=; give both as `joined` gave them")
        return cls(
            frames=_seqs(parameters, "from"),
            saves=_seqs(parameters, "saved") if "saved" in parameters else None,
            epoch=_whole_number(parameters, "epoch"),
            term=_whole_number(parameters, "term") or None,  # `joined` gives 0 if it cannot tell
            since=-math.inf if since == 0 else since,
            has_forgotten=since is not None and "forgot" in parameters,
            unsaved_from=math.inf if unsaved_from is None else unsaved_from,
        )

    @property
    def names_all(self) -> bool:
        """The client has said that it names every stream that it has had."""
        return self.since is not None and not self.has_forgotten


def _whole_number(parameters: Mapping[str, str], name: str) -> int | None:
    if name not in parameters:
        return None
    if not _WHOLE_NUMBER.fullmatch(parameters[name]):
        raise RefusalError(400, f"{name}= must be a whole number")
    return int(parameters[name])


def _time(parameters: Mapping[str, str], name: str, refusal: str) -> float | None:
    if name not in parameters:
        return None
    if not _TIME.fullmatch(parameters[name]):
        raise RefusalError(400, refusal)
    return float(parameters[name])


def _seqs(parameters: Mapping[str, str], name: str) -> dict[str, int]:
    seqs: dict[str, int] = {}
    for item in parameters[name].split(",") if parameters[name] else ():
        match = _POSITION.fullmatch(item)
        if not match or match[1] in seqs:
            raise RefusalError(400, f"{name}= must be STREAM:SEQ,... with each stream once, not {item[:80]!r}")
        seqs[match[1]] = int(match[2])
    return seqs
