def add_ordinary(
    tuning: tuple[float, ...], state: tuple[float, ...], readings: list[tuple[float, float]]
) -> tuple[int, tuple[float, ...]]:
    """How many of the readings it took before one that was out of the ordinary, and the state after those."""
