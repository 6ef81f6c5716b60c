"""Which streams an order to erase is for."""

_ANY_PLAN = "*-"


def is_of_a_term(named: str | None) -> bool:
    """The times of such an order are by that term's clock, which may not be the present one."""
    return named is not None and named.startswith(_ANY_PLAN)


def is_named(stream: str, by: str | None) -> bool:
    """It names one by its id, those of one term as `terms.every_stream_of` does, or with None all."""
    return by in (None, stream, _ANY_PLAN + [*stream.split("-"), ""][1])
