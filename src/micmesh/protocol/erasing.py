"""Which streams an order to erase is for."""


def is_named(stream: str, by: str | None) -> bool:
    """It names one by its id, those of one term as `terms.every_stream_of` does, or with None all."""
    return by in (None, stream, "*-" + [*stream.split("-"), "0"][1])
