"""The rooms' statuses in Prometheus's text format. The only labels are the room and an alarm's kind."""

from collections.abc import Callable, Iterator, Sequence

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from micmesh.web.alarms import Alarm
from micmesh.web.status import RoomStatus


def _scaled(value: float | None, factor: float) -> float | None:
    return None if value is None else value * factor


_METRICS: dict[str, tuple[str, Callable[[RoomStatus], float | None]]] = {
    "streams": ("Talkers with a stream.", lambda room: len(room.streams)),
    "nodes_alive": ("Nodes that the gateway hears.", lambda room: sum(node.alive for node in room.nodes)),
    "nodes_silent": ("Nodes on the roster that it does not.", lambda room: sum(not node.alive for node in room.nodes)),
    "nodes_faulty": ("Nodes whose microphone is faulty.", lambda room: sum(node.faulty for node in room.nodes)),
    "air_bits_per_second": ("Airtime that the nodes use.", lambda room: _scaled(room.air_kbps, 1000)),
    "delay_p50_seconds": ("Capture to emission, over the last 5 s.", lambda room: _scaled(room.delay_p50_ms, 0.001)),
    "delay_p99_seconds": ("Capture to emission, over the last 5 s.", lambda room: _scaled(room.delay_p99_ms, 0.001)),
    "unsaved_seconds": ("How far saving lags behind the live streams.", lambda room: room.unsaved_s),
    "clients": ("Open WebSockets.", lambda room: room.clients),
    "frames_total": ("Frames emitted.", lambda room: room.totals.frames),
    "degraded_frames_total": ("Frames emitted as one microphone, marked.", lambda room: room.totals.degraded_frames),
    "lost_frames_total": ("Frames that nobody recorded.", lambda room: room.totals.lost_frames),
    "saved_frames_total": ("Frames acknowledged as saved.", lambda room: room.totals.saved_frames),
    "dropped_clients_total": ("Clients dropped by the gateway.", lambda room: room.totals.dropped_clients),
}


class _Rooms(Collector):
    def __init__(self, rooms: Sequence[RoomStatus]) -> None:
        self._rooms = rooms

    def collect(self) -> Iterator[Metric]:
        up = GaugeMetricFamily("micmesh_gateway_up", "Whether the room's gateway answers.", labels=["room"])
        for room in self._rooms:
            up.add_metric([room.room], room.reachable)
        yield up
        alarms = GaugeMetricFamily("micmesh_alarm", "Whether the room has this trouble.", labels=["room", "kind"])
        for room in self._rooms:
            for alarm in Alarm:
                alarms.add_metric([room.room, alarm.value], alarm in room.alarms)
        yield alarms
        for name, (meaning, read) in _METRICS.items():
            kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            family = kind(f"micmesh_{name}", meaning, labels=["room"])
            for room in self._rooms:
                if room.reachable and (value := read(room)) is not None:
                    family.add_metric([room.room], value)
            yield family


def exposition(rooms: Sequence[RoomStatus]) -> bytes:
    return generate_latest(_Rooms(rooms))
