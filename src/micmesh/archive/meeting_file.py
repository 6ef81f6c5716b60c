"""What the proxy tells `micmesh archive export` of a meeting."""

from msgspec import Struct


class MeetingFile(Struct):
    room: str
    id: str
    start: float
    stop: float | None  # None while it listens
    names: dict[str, str]  # these two are by stream
    numbers: dict[str, str]
    is_saving: bool
    title: str = ""
    languages: tuple[str, ...] = ("en",)
    words: tuple[str, ...] = ()
    generation: int = 0  # of its transcript
    unheard: tuple[tuple[float, float], ...] = ()  # see `orders.facts.Unheard`
