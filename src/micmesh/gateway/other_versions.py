"""Names the stations whose protocol is too far from its own. They can read no order, and so confirm no mute."""

from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.protocol.link import Link
from micmesh.web.alarms import Alarm, Alarms

_NAMED_FOR_S = 5.0


class OtherVersions:
    def __init__(self, link: Link, listening: ListeningAnnouncer, alarms: Alarms) -> None:
        self._link = link
        self._listening = listening
        self._alarms = alarms
        self._heard: dict[int, tuple[int, float]] = {}  # by station: its version, and when

    def step(self, now_s: float) -> None:
        if not self._link.other_versions:
            return
        while self._link.other_versions:
            station, version = self._link.other_versions.popitem()
            self._heard[station] = version, now_s
            self._listening.hear_another_version(station)
        names = {it.node: f"node {it.node}" + f" ({it.name})" * bool(it.name) for it in self._listening.members}
        found = (
            f"{names.get(station, 'another gateway')} is {'older' if version < self._link.version else 'newer'}"
            for station, (version, at_s) in sorted(self._heard.items())
            if now_s - at_s < _NAMED_FOR_S
        )
        text = f"stations of another release cannot be heard or muted: {', '.join(found)}"
        self._alarms.report(Alarm.OTHER_VERSION, text, now_s, _NAMED_FOR_S)
