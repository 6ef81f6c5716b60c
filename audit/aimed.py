"""Faults that are aimed at known bugs. Each room gets one kind again and again, and its last 40 s are calm."""

from collections.abc import Callable, Iterator
from random import Random

from audit.schedule import Table

NODES, TALKERS = 12, 3  # five rooms of the audit's usual size would overload 8 cores

_FIRST_S, _LAST_S = 15, 140
_DISKS = "kept", "old", "empty"


def _fault(at_s: float, do: str, target: str | int | None, **more: object) -> Table:
    table = {"at_s": at_s, "do": do, "target": target} | more
    return {key: round(it, 2) if isinstance(it, float) else it for key, it in table.items() if it is not None}


def two_gateways(random: Random) -> Iterator[Table]:
    """The leader is cut off, and the standby that took over is killed."""
    for at_s in (_FIRST_S, 55):
        yield _fault(at_s, "partition", "gateway", for_s=random.uniform(14, 28), one_way=random.random() < 0.3)
        killed_s, disk = at_s + random.uniform(3, 11), random.choice(["kept", "empty"])
        yield _fault(killed_s, "kill", "gateway", for_s=random.uniform(3, 16), disk=disk)
    yield _fault(100, "partition", "gateway", for_s=37)
    yield _fault(random.uniform(103.5, 104.5), "kill", "gateway", for_s=4.7, disk="empty")
    yield _fault(random.uniform(110, 111), "partition", "gateway", for_s=3.6)
    yield _fault(random.uniform(118, 121), "kill", "gateway")


def jam_then_wipe(random: Random) -> Iterator[Table]:
    for at_s in range(_FIRST_S, _LAST_S - 14, 22):
        jams: list[Table] = [{"delay_ms": 40, "jitter_ms": 25}, {"loss": 0.5}]
        jam, jam_s = random.choice(jams + 3 * [{"kbps": random.randrange(300, 900)}]), random.uniform(5, 10)
        yield _fault(at_s, "radio", None, for_s=jam_s, **jam)
        yield _fault(at_s + random.uniform(2, jam_s), "kill", "gateway", for_s=random.uniform(0.5, 4), disk="empty")


def reboot_into_a_jam(random: Random) -> Iterator[Table]:
    """Heads are struck afterwards, so that fallbacks show the rebooted nodes' clocks."""
    for at_s in range(_FIRST_S, _LAST_S - 25, 31):
        (target, count), disk = random.choice([("half", None), ("group", None), ("any", NODES)]), random.choice(_DISKS)
        yield _fault(at_s, "radio", None, for_s=random.uniform(8, 13), kbps=random.randrange(350, 1000))
        yield _fault(at_s + random.uniform(0, 2), "kill", target, count=count, for_s=random.uniform(0.5, 3), disk=disk)
        yield _fault(at_s + 20, "pause", "head", for_s=2)
        yield _fault(at_s + 24, "partition", "group", for_s=2)


def many_takeovers(random: Random) -> Iterator[Table]:
    """Each comes just after something that makes a new plan."""
    at_s = float(_FIRST_S)
    while at_s < _LAST_S - 5:
        yield _fault(at_s, "kill", random.choice(["head", "coordinator"]), for_s=random.uniform(1, 4))
        killed_s = at_s + random.uniform(0, 1.5)
        yield _fault(killed_s, "kill", "gateway", for_s=random.uniform(0.2, 3), disk=random.choice(_DISKS))
        at_s += random.uniform(6, 12)


def reboot_in_an_outage(random: Random) -> Iterator[Table]:
    """While the gateway is away every node reboots with its disk: first all at once, and then half at a time."""
    for at_s, parts in ((_FIRST_S + 10, 1), (90, 2)):
        yield _fault(at_s, "kill", "gateway", for_s=random.uniform(38, 45))
        first_s = at_s + random.uniform(20, 24)
        yield from (_fault(first_s + 8 * (node % parts), "kill", node, for_s=2) for node in range(NODES))


PATTERNS: tuple[Callable[[Random], Iterator[Table]], ...] = (
    *(two_gateways, jam_then_wipe, reboot_into_a_jam, many_takeovers, reboot_in_an_outage),
)


def draw_faults(rooms: list[str], seed: int) -> list[Table]:
    random = Random(seed)
    return [
        *(fault | {"room": room} for room, pattern in zip(rooms, PATTERNS, strict=True) for fault in pattern(random)),
        _fault(random.uniform(30, 50), "kill", "archive", for_s=5, disk="empty"),
        _fault(random.uniform(70, 110), "kill", "archive", for_s=12, count=3),
    ]
