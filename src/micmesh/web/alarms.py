"""What is wrong with a room just now. Any part of a gateway reports here, and the status is made from it.

An alarm lapses unless it is reported again, so nobody has to remember to clear one.
"""

from enum import StrEnum, auto

_LASTS_S = 5.0


class Alarm(StrEnum):
    """Worst first. The value is the `kind` in `/health` and in the metric `micmesh_alarm`."""

    GATEWAY_DOWN = auto()
    CATCHING_UP = auto()
    OTHER_VERSION = auto()
    MESH_SILENT = auto()
    NO_SOUND = auto()
    FRAMES_LOST = auto()
    FRAMES_UNSAVED = auto()
    POWER_SAVING = auto()
    PROCESSORS_SHORT = auto()
    WOKEN_LATE = auto()
    FRAMES_LATE = auto()
    FRAMES_DEGRADED = auto()
    INSEPARABLE = auto()
    TALKERS_MANY = auto()
    CHANNEL_CROWDED = auto()
    LOG_FULL = auto()
    ARCHIVE_DOWN = auto()
    ARCHIVE_STALE = auto()
    ARCHIVE_SERVER_DOWN = auto()
    ARCHIVE_SERVER_BEHIND = auto()
    ARCHIVE_DAMAGED = auto()
    STORE_DOWN = auto()
    SAVING_BEHIND = auto()
    MUTE_UNCONFIRMED = auto()
    CAPTIONS_DOWN = auto()
    CAPTIONS_DEGRADED = auto()
    ERASURE_HELD = auto()
    STANDBY_DOWN = auto()
    CLOCKS_DISAGREE = auto()
    KEEPER_DISK = auto()
    GATEWAY_DISK = auto()
    FORGERY = auto()
    ENROLMENT_ATTACKED = auto()
    DUPLICATE_NODE = auto()
    NODES_MISSING = auto()
    MICROPHONES_FAULTY = auto()
    MICROPHONES_UNUSED = auto()
    MICROPHONES_FEW = auto()
    BATTERY_LOW = auto()


def log_is_full(whose: str) -> str:
    """Returns the text of `LOG_FULL`."""
    return f"{whose} holds all the unsaved frames that it may: bring the archive back, and keep that machine's disk"


class Alarms:
    def __init__(self) -> None:
        self._reported: dict[Alarm, tuple[str, float]] = {}

    def report(self, alarm: Alarm, text: str, now_s: float, lasts_s: float = _LASTS_S) -> None:
        """`text` tells a technician what is wrong, in a few words. `now_s` is Unix time."""
        self._reported[alarm] = text, now_s + lasts_s

    def current(self, now_s: float) -> dict[Alarm, str]:
        return {alarm: text for alarm, (text, until_s) in self._reported.items() if now_s < until_s}
