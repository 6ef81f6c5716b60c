"""A node that lies with its own key: it sends wild copies of what it says and hears, the gateway's orders included.

It tells no plausible lie about its own audio, its own disk or its own plans. Nobody could know better than it does.
"""

import math
from collections.abc import Callable
from random import Random
from typing import Any
from unittest.mock import patch

from msgspec import Struct
from msgspec.structs import asdict, replace

from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Beacon, Frame, Heartbeat, Message, Superseded, Topic, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID, Plan, next_serial
from micmesh.protocol.security.vetting import GATEWAY_ONLY
from micmesh.protocol.station import Arrival

_SHARE = 0.1  # of messages that get a lying copy
_WILD_INTEGERS = (0, 2**15 - 1, 2**31 - 1, 2**40, 2**53 - 1)
_WILD_FLOATS = (0.0, -1e9, 1e9, math.inf, math.nan)


def make_lie(link: Link, random: Random) -> Callable[[], None]:
    """From now on, until the returned function is called."""
    send, open_datagram = link.send, link.open

    def send_twice(topic: int, message: Message) -> None:
        send(topic, message)
        if random.random() < _SHARE:
            send(topic, _distorted(message, random))

    def open_and_mimic(arrival: Arrival) -> Heard | None:
        heard = open_datagram(arrival)
        if heard and isinstance(heard.message, GATEWAY_ONLY) and random.random() < _SHARE:
            send(Topic.NEWS, _distorted(heard.message, random))
            send(inbox_topic(GATEWAY_ID), Superseded(random.choice(_WILD_INTEGERS), random.randbytes(4)))
        elif heard and isinstance(beat := heard.message, Heartbeat) and random.random() < 3 * _SHARE:
            epoch = random.choice(
                (0, 2**53 - 1, next_serial(beat.plan.epoch << random.randint(1, 20), link.me, 0) % 2**53)
            )
            send(Topic.NEWS, replace(beat, plan=replace(beat.plan, coordinator=link.me, epoch=epoch)))
        elif heard and isinstance(heard.message, Beacon | Frame) and random.random() < _SHARE / 4:
            send(Topic.TIME if isinstance(heard.message, Beacon) else Topic.FRAMES, _distorted(heard.message, random))
        return heard

    patcher = patch.multiple(link, send=send_twice, open=open_and_mimic)
    patcher.start()
    return patcher.stop


def _distorted(message: Any, random: Random) -> Any:
    """With one number at an extreme. Bit masks of acknowledgements stay true."""
    assert isinstance(message, Struct)
    fields = {name: it for name, it in asdict(message).items() if type(it) in (int, float, Plan) and name != "mask"}
    if not fields:
        return message
    name, value = random.choice(sorted(fields.items()))
    if isinstance(value, Plan):
        return replace(message, **{name: _distorted(value, random)})
    return replace(message, **{name: random.choice(_WILD_INTEGERS if isinstance(value, int) else _WILD_FLOATS)})
