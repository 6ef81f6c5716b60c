"""How soon a node needs a processor, for a machine that has many nodes and must choose."""

from enum import Enum, auto


class Urgency(Enum):
    HEAD = auto()  # every frame waits for its long steps
    PROMPT = auto()  # a frame, a clock or an order waits for its short ones
    COORDINATOR = auto()  # its long steps can wait for some slots
    SPARE = auto()  # nothing waits for it
