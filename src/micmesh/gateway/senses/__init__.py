"""What every part of a gateway shares: its radio, room time, the plans, what it has heard, and the air to spare."""

from dataclasses import dataclass

from micmesh.gateway.senses.air import Air
from micmesh.gateway.senses.earshot import Earshot
from micmesh.mesh.following import PlanFollower
from micmesh.mesh.link import Link
from micmesh.mesh.roomtime.timekeeper import Timekeeper


@dataclass(frozen=True, slots=True)
class Senses:
    link: Link
    time: Timekeeper
    plans: PlanFollower
    earshot: Earshot
    air: Air
