"""What anyone can read from a gateway's term. `gateway.terms` makes them."""

from functools import lru_cache

TICKS_PER_S = 1024
TICK = 1 << 10  # the rest is random
# One of these begins the count in a stream's id. A count has no leading zero of its own.
OWN_CLOCK = "0"
CHECKED_CLOCK = "90000"  # too high to be a count of version 0.4, and without the 0 that its clients doubt
AFTER_A_REST = "0"  # may follow either
_LAST_BELIEVED = 3 * 2**51  # in the year 2174, which leaves room for later ones below 2**53


@lru_cache(4096)
def term_of(stream: str) -> int:
    """0 if the id has none, as one that a client has made up may not."""
    term = [*stream.split("-"), ""][1]
    return int(term, 36) if term.isascii() and term.isalnum() else 0


def has_its_own_clock(stream: str) -> bool:
    """Returns whether the stream's gateway may date a moment differently from the gateway before it.

    It may unless the id says that the two clocks were compared. The ids of version 0.4 say nothing either way.
    """
    count = [*stream.split("-"), "", "", ""][3]
    return not count.startswith(CHECKED_CLOCK)


def follows_a_rest(stream: str) -> bool:
    """Returns whether its talker's last stream was spent, and the time since then is in no stream of theirs by intent.

    Any other gap between two streams of one plan id is sound that has yet to be saved.
    """
    count = [*stream.split("-"), "", "", ""][3]
    return count.startswith((OWN_CLOCK + AFTER_A_REST, CHECKED_CLOCK + AFTER_A_REST))


def began_at(term: int) -> float:
    """About when that gateway began to lead, in Unix time."""
    return term / TICK / TICKS_PER_S


def believed(term: int) -> int:
    """Of a term or an epoch in the archive. 0 if it is a stolen gateway's, and too high for any other to pass."""
    return term if term < _LAST_BELIEVED else 0
