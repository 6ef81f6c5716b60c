"""Sound that a device captured while its network was away, and its room was listening, reaches the bridge."""

from random import Random

import pytest

from micmesh.phones.receiver import Receiver
from micmesh.phones.sender import Sender
from micmesh.phones.wire import Report, State

LONG = pytest.mark.xfail(raises=AssertionError, reason="ED3: a device keeps only a second")


@pytest.mark.parametrize("away_s", [0.3, pytest.param(6, marks=LONG)])
def test_every_block_comes_in_the_end(away_s):
    sender, receiver, taken = Sender(7, 16_000), Receiver(Random(0)), set()
    receiver.listen(True)
    for block in range(1500):
        sent = [*sender.capture(bytes(320), now_s := block / 100)]
        while sent and not 3 <= now_s < 3 + away_s:
            if isinstance(message := sent.pop(0), Report):
                receiver.take_report(message, now_s)
                answer = receiver.order(7, State.STOPPED)
            else:
                new, answer = receiver.take_sound(message, now_s)
                taken.update(range(new.first // 160, new.stop // 160) if new else ())
            sent += (answer and sender.receive(answer)) or ()
    assert taken >= {*range(100, 1400)}
