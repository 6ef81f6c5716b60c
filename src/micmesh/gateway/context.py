"""What every part of a gateway shares: its radio link, room time, the plans, the receive buffer and spare airtime."""

from dataclasses import dataclass, field

from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.protocol.link import Link
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.web.alarms import Alarms


@dataclass(frozen=True, slots=True)
class GatewayContext:
    link: Link
    time: Timekeeper
    plans: PlanFollower
    received: ReceiveBuffer
    budget: RepairBudget
    listening: ListeningAnnouncer
    alarms: Alarms = field(default_factory=Alarms)
