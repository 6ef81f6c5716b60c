"""The bridge keeps to docs/reference/microphone-protocol.md with any device that does."""

from random import Random

import pytest

from micmesh.phones.device import Line
from micmesh.phones.receiver import Receiver
from micmesh.phones.sender import Sender
from micmesh.phones.wire import Report, Sound, State
from tests.phones.bench import Bench


@pytest.mark.parametrize("block", [480, 128])
def test_all_sound_is_taken_in_real_time_and_under_400_messages_a_second(block):
    """Such a device sends each block at once, up to a second beyond its last answered report."""
    receiver, taken = Receiver(Random(0)), []
    receiver.listen(0.0, 0.0)
    order = receiver.order(7, State.STOPPED)
    for first in range(0, 30 * 48_000, block):
        if first % 9600 == 0:
            receiver.take_report(Report(7, 48_000, first, order.challenge), first / 48_000)
            order = receiver.order(7, State.STOPPED)
        if order.state == State.LISTENING:
            taken.append(receiver.take_sound(Sound(7, first, bytes(2 * block)), (first + block) / 48_000)[0])
    assert len(taken) > 29 * 48_000 / block and all(taken)


def test_a_second_run_waits_while_the_first_reports(tmp_path):
    table = Bench(tmp_path).table
    device, orders = table.add("Lectern"), {1: [], 2: []}
    lines = {run: Line(its.append, lambda: None) for run, its in orders.items()}
    turns = [(0.21 * it, 1) for it in range(100)] + [(3 + 0.2 * it, 2) for it in range(80)]
    for at_s, run in sorted(turns):
        report = Report(run, 16_000, round(16_000 * at_s), orders[run][-1].challenge if orders[run] else 0)
        table.take_report(device, report, lines[run], at_s)
    assert State.LISTENING in {it.state for it in orders[1]}
    assert State.DISMISSED not in {it.state for it in orders[1]}


@pytest.mark.parametrize("block", [480, 128])
def test_all_of_the_real_senders_sound_is_taken(block):
    sender, receiver, taken, reports = Sender(7, 48_000), Receiver(Random(0)), [], 0
    receiver.listen(0.0, 0.0)
    for first in range(0, 30 * 48_000, block):
        for report in sender.capture(bytes(2 * block), now_s := first / 48_000):
            reports += 1
            receiver.take_report(report, now_s)
            taken += [receiver.take_sound(it, now_s)[0] for it in sender.receive(receiver.order(7, State.STOPPED))]
    assert all(taken) and sum(it.stop - it.first for it in taken) > 29 * 48_000 and reports + len(taken) < 30 * 400
