"""Runs any micmesh command with another kind of proof on the datagrams, to compare their costs.

    PROOF=signatures python -m benchmarks.authentication day --first-seed 1000 --rooms 20 --out signed

PROOF is `none` (the room key alone), `gateway` (one MAC, for the gateway), `macs` (as shipped) or `signatures`.
"""

import os
import sys
from typing import Any

from micmesh.commands.cli import main
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security.authentication import Authenticator, Proof

_listeners, _check = Authenticator._listeners, Authenticator.check


def _only_the_gateway(self: Authenticator, topic: int) -> list[int] | None:
    listeners = _listeners(self, topic)
    return [GATEWAY_ID] if listeners and GATEWAY_ID in listeners and self._me != GATEWAY_ID else listeners


def _checked_if_it_can_be(self: Authenticator, *datagram: Any) -> Proof:
    return _check(self, *datagram) or Proof.NONE


_VARIANTS: dict[str, dict[str, object]] = {
    "none": {"prove": lambda *_: (0, b""), "check": lambda *_: Proof.NONE},
    "gateway": {"_listeners": _only_the_gateway, "check": _checked_if_it_can_be},
    "macs": {},
    "signatures": {"_listeners": lambda *_: None},
}
# At import, since a command's worker processes import this module too.
for name, method in _VARIANTS[os.environ["PROOF"]].items():
    setattr(Authenticator, name, method)

if __name__ == "__main__":
    sys.exit(main())
