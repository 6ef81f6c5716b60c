"""Keeps the keys of earlier tokens in the store, sealed with the present one. So a store and its token are enough."""

import re

import msgspec

from micmesh.archive.tiers.objects import Keys
from micmesh.archive.tiers.slots import digest_of
from micmesh.archive.tiers.store import Store

_RING = re.compile(r"keys_([a-f0-9]+)_[a-f0-9]+")  # the id of the key that seals it, and a digest of those in it


async def share_keys(store: Store, keys: Keys) -> None:
    """Adds those that the store has, and gives it the rest. Raises StoreError."""
    rings = {it: found[1] for it in await store.names("") if (found := _RING.fullmatch(it))}
    intact = set[str]()
    while name := next((it for it, id in rings.items() if id in keys), None):
        if opened := keys.open(rings.pop(name), await store.get(name) or b"", name):
            keys.add(msgspec.msgpack.decode(opened, type=list[bytes]))
            intact.add(name)
    name = f"keys_{keys.current}_{digest_of(b''.join(every := sorted(keys.every)))}"
    if len(every) > 1 and name not in intact:
        await store.put(name, keys.seal(every, name), erases=True)
