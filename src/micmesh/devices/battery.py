"""A node's battery, as Linux reports it."""

from contextlib import suppress
from pathlib import Path

_SUPPLIES = Path("/sys/class/power_supply")


def battery_percent() -> int | None:
    """None on a machine that has no battery, or no driver for it."""
    for capacity in sorted(_SUPPLIES.glob("*/capacity")):
        with suppress(OSError, ValueError):
            scope = capacity.with_name("scope")
            if not (scope.exists() and scope.read_text().strip() == "Device"):  # as that of a wireless mouse
                return min(max(int(capacity.read_text()), 0), 100)
    return None
