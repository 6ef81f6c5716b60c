"""A node's battery, as Linux reports it."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_SUPPLIES = Path("/sys/class/power_supply")


def battery_percent() -> int | None:
    """None on a machine that has no battery, or no driver for it."""
    for capacity in _of_each_supply("capacity"):
        with suppress(ValueError):
            return min(max(int(capacity), 0), 100)
    return None


def is_on_battery() -> bool:
    """A power bank has no driver, and so passes for mains."""
    return "Discharging" in _of_each_supply("status") and "1" not in _of_each_supply("online")


def _of_each_supply(attribute: str) -> Iterator[str]:
    for file in sorted(_SUPPLIES.glob(f"*/{attribute}")):
        with suppress(OSError, ValueError):
            scope = file.with_name("scope")
            if not (scope.exists() and scope.read_text().strip() == "Device"):  # as that of a wireless mouse
                yield file.read_text().strip()
