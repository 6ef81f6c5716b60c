"""What a coordinator tells the room of its nodes, for people to look at."""

import math

from micmesh.mesh.coordinating.roll import Roll
from micmesh.mesh.coordinating.survey import Survey
from micmesh.mesh.messages import Census, NodeHealth

_NODES_A_DATAGRAM = 80


def take_census(roll: Roll, survey: Survey, now_s: float) -> list[Census]:
    alive, places = roll.alive(now_s), survey.layout()
    scale = 100 / max([math.ulp(1), *(abs(along) for place in places.values() for along in place)])
    health = []
    for node, report in sorted(roll.reports.items()):
        x, y = (round(scale * along) for along in places.get(node, (0, 0)))
        health.append(NodeHealth(node, node in alive, node in survey.faulty, report.drift_ppm, x, y))
    kbps = sum(report.sent_kbps for node, report in roll.reports.items() if node in alive)
    firsts = range(0, len(health), _NODES_A_DATAGRAM)
    return [Census(tuple(health[first : first + _NODES_A_DATAGRAM]), kbps) for first in firsts]
