"""What a coordinator tells the room of its nodes, for people to look at."""

import math

from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.node.coordinator.membership import Membership
from micmesh.protocol.messages import NodeHealth, NodeStatusReport

_NODES_A_DATAGRAM = 80


def node_status_reports(members: Membership, tracker: PlaceFinder, now_s: float) -> list[NodeStatusReport]:
    alive, places, faults = members.alive(now_s), tracker.layout(), tracker.faults
    scale = 100 / max([math.ulp(1), *(abs(along) for place in places.values() for along in place)])
    health = []
    for node, report in sorted(members.reports.items()):
        x, y = (round(scale * along) for along in places.get(node, (0, 0)))
        health.append(NodeHealth(node, node in alive, faults.get(node), report.drift_ppm, x, y, node == tracker.desk))
    kbps = sum(report.sent_kbps for node, report in members.reports.items() if node in alive)
    firsts = range(0, len(health), _NODES_A_DATAGRAM)
    return [NodeStatusReport(tuple(health[first : first + _NODES_A_DATAGRAM]), kbps) for first in firsts]
