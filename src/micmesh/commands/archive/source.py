"""What the actions share about their source: whether it is the servers, and how to warn of its faults."""

import sys

from micmesh.archive.spans import Store
from micmesh.archive.stores import Servers
from micmesh.common import InputError

DAY_S = 86_400


def warn(text: str) -> None:
    print(text, file=sys.stderr)


def as_servers(store: Store) -> Servers:
    if not isinstance(store, Servers):
        raise InputError("a run's folder is only a copy; give the archive's servers, as nats://HOST:PORT,...")
    return store
