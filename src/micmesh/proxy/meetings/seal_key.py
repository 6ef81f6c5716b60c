"""After a change of the archive's token, a proxy seals anew the facts that only its own file may have.

So its folder keeps the key of each room's seals, which opens nothing else.
"""

import logging

from micmesh import durable
from micmesh.orders.notary import KeyHolder, needs_a_seal
from micmesh.proxy.meetings.room import Room

_log = logging.getLogger(__name__)


def follow_the_token(room: Room) -> None:
    """Call it before the ledger takes anybody else's facts. If the disk refuses, the next start tries again."""
    ledger, path = room.ledger, room.seal_key_file
    if not isinstance(notary := ledger.notary, KeyHolder):
        return
    try:
        former_key = path.read_bytes() if path.exists() else notary.seal_key
        if former_key != notary.seal_key:
            former = notary.with_seal_key(former_key)
            for meeting in [ledger.meeting(id) for id in ledger.changed]:
                facts = filter(needs_a_seal, meeting.facts)
                ledger.seal(*(fact for fact in facts if former.is_sealed(fact, meeting)))
            room.file.save_now()
        durable.replace_file(path, notary.seal_key)
    except OSError as error:
        _log.warning("cannot keep the key of a room's seals", extra={"room": room.name, "problem": str(error)})
