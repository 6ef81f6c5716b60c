"""All that stations say to each other, and the topics that they say it on."""

from typing import TypeAlias

from micmesh.mesh.messages.groups import (
    MAX_THRIFT,
    Census,
    Closed,
    Heartbeat,
    Hunger,
    NodeHealth,
    Outdated,
    Ready,
    Signature,
    SignaturesWanted,
    Sketches,
    Starved,
)
from micmesh.mesh.messages.keeping import (
    Choice,
    ChoicesWanted,
    Chosen,
    Held,
    Kept,
    Muster,
    Recall,
    Recalled,
    Retrieved,
    Superseded,
)
from micmesh.mesh.messages.roomtime import MOST_CRYSTAL_PPM, Beacon, Echo, Pace, TimeGiven, TimeWanted
from micmesh.mesh.messages.sound import (
    LONGEST_GAP_SLOTS,
    Excerpt,
    Frame,
    FrameWanted,
    Signal,
    SignalsWanted,
    Unrecorded,
)
from micmesh.mesh.messages.wire import Topic, inbox_topic, signal_topic

__all__ = [
    "LONGEST_GAP_SLOTS",
    "MAX_THRIFT",
    "MOST_CRYSTAL_PPM",
    "Beacon",
    "Census",
    "Choice",
    "ChoicesWanted",
    "Chosen",
    "Closed",
    "Echo",
    "Excerpt",
    "Frame",
    "FrameWanted",
    "Heartbeat",
    "Held",
    "Hunger",
    "Kept",
    "Message",
    "Muster",
    "NodeHealth",
    "Outdated",
    "Pace",
    "Ready",
    "Recall",
    "Recalled",
    "Retrieved",
    "Signal",
    "SignalsWanted",
    "Signature",
    "SignaturesWanted",
    "Sketches",
    "Starved",
    "Superseded",
    "TimeGiven",
    "TimeWanted",
    "Topic",
    "Unrecorded",
    "inbox_topic",
    "signal_topic",
]

Message: TypeAlias = (
    Beacon
    | Echo
    | TimeWanted
    | TimeGiven
    | Heartbeat
    | Outdated
    | Census
    | Sketches
    | Signature
    | SignaturesWanted
    | Ready
    | Starved
    | Closed
    | Signal
    | Excerpt
    | Frame
    | SignalsWanted
    | Unrecorded
    | FrameWanted
    | Muster
    | Chosen
    | Held
    | Kept
    | Recall
    | Recalled
    | ChoicesWanted
    | Retrieved
    | Superseded
)
