"""A real node's keys change on the lobby's thread, while a routine may be open."""

from unittest.mock import patch

from cryptography.exceptions import InvalidTag
from msgspec.structs import replace

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.node import Node
from micmesh.protocol.security.keyring import SWITCH_AFTER_S
from micmesh.protocol.station import Send

NODES, STEP = 12, Node.step


def opens(cipher, datagram, date):
    try:
        return bool(cipher.decrypt(datagram[:14], datagram[14:], date))
    except InvalidTag:
        return False


def test_a_revoked_node_can_open_nothing_that_is_sent_after_the_switch_of_keys():
    routines, old_keys, lent, readable = {}, {}, set(), {False: 0, True: 0}

    def step(node, now_s, inputs):
        """As in a real driver, a routine stays open until it declines."""
        link = node.link
        old = old_keys.setdefault(node, link.keys.ciphers[0])
        link.keys.step(now_s)
        routine = routines.pop(node, None) or node.lend_routine(now_s)
        if routine and (effects := routine.step(now_s, inputs)) is not None:
            routines[node], node.wake_at_s = routine, routine.wake_at_s
            lent.add(node)
        else:
            if routine:
                routine.close()
            effects = STEP(node, now_s, inputs)
        date, _ = link._dates(link._tick, link.version)
        has_switched = link.keys.ciphers[0] is not old
        readable[has_switched] += sum(opens(old, it.datagram, date) for it in effects if type(it) is Send)
        return effects

    with patch.object(Node, "step", step), StubbedRoom(NODES) as room:
        room.run(6)
        for number in range(NODES):
            keys, now_s = room.node(number).link.keys, room.world.processes[number].clock.local_s(room.world.now_s)
            keys.update(replace(keys.roster, salt=b"another"), now_s)
        room.run(SWITCH_AFTER_S + 1)
    assert lent and readable[False] and not readable[True]
