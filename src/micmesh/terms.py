"""What anyone can read from a gateway's term. `gateway.terms` makes them."""

TICKS_PER_S = 1024
TICK = 1 << 10  # the rest is random


def term_of(stream: str) -> int:
    """0 if the id has none, as one that a client has made up may not."""
    term = [*stream.split("-"), ""][1]
    return int(term, 36) if term.isascii() and term.isalnum() else 0


def began_at(term: int) -> float:
    """About when that gateway began to lead, in Unix time."""
    return term / TICK / TICKS_PER_S
