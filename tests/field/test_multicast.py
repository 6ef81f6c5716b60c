"""The multicast radio, on real sockets."""

import os
import select
import time
from collections.abc import Iterator

import pytest

from micmesh.devices.multicast import DEFAULT_PORT, MulticastRadio
from micmesh.protocol.station import Send, Tune
from tests.field.hosts import loopback

KEY = os.urandom(32)


@pytest.fixture(autouse=True)
def _network() -> Iterator[None]:
    with loopback():
        yield


def radio(key: bytes = KEY) -> MulticastRadio:
    return MulticastRadio(key, lambda unix_ns: unix_ns / 1e9, "lo", DEFAULT_PORT)


def rings(radio: MulticastRadio, within_s: float | None = 0) -> bool:
    return bool(select.select([radio], [], [], within_s)[0])


def test_lazy_topics_wait_in_any_number_and_wake_nobody() -> None:
    sender, sleeper, witness = radio(), radio(), radio()
    sleeper.tune(Tune(frozenset(range(60)), frozenset([99])))
    witness.tune(Tune(frozenset(), frozenset([70])))
    for topic in range(71):
        sender.send(Send(topic, bytes([topic])))
    assert rings(witness, None)
    assert not rings(sleeper)
    assert sorted(arrival.datagram[0] for arrival in sleeper.receive()) == list(range(60))


def test_a_topic_that_turns_urgent_keeps_what_had_arrived_with_its_time() -> None:
    sender, listener, witness = radio(), radio(), radio()
    listener.tune(Tune(frozenset([5]), frozenset()))
    witness.tune(Tune(frozenset(), frozenset([5])))
    time.sleep(0.1)  # the kernel starts stamping a moment after it is first asked to
    before = time.time()
    sender.send(Send(5, b"early"))
    assert rings(witness, None)
    after = time.time()
    listener.tune(Tune(frozenset(), frozenset([5])))
    assert rings(listener, None)
    (arrival,) = listener.receive()
    assert arrival.datagram == b"early" and before <= arrival.at_s <= after


def test_another_rooms_datagrams_do_not_come() -> None:
    ours, theirs = radio(b"aspen"), radio(b"birch")
    for each in (ours, theirs):
        each.tune(Tune(frozenset(), frozenset([5])))
    theirs.send(Send(5, b"elsewhere"))
    assert rings(theirs, None)
    assert ours.receive() == []
