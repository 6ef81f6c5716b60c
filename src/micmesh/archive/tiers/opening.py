"""Opens a server's store and its keys. Its folder remembers both, so that no later start loses sight of moved sound."""

import hashlib
import os
from pathlib import Path

from micmesh import durable
from micmesh.archive.tiers.objects import Keys
from micmesh.archive.tiers.store import Bucket, Folder, Store
from micmesh.common import InputError

_KEY_BYTES = 32


def open_store(folder: Path, given: str | None, token: str | None) -> Store:
    """The one that is given, or else the last that was, or else one in the server's own folder."""
    own, memory = folder / "store", folder / "store.place"
    place = (given or "").strip() or (os.fsdecode(memory.read_bytes()).strip() if memory.exists() else "")
    if not place:
        own.mkdir(mode=0o700, parents=True, exist_ok=True)
        return Folder(own)
    store: Store
    if "://" in place:
        if not token:
            raise InputError("the store's key is made from the archive's token, so set MICMESH_ARCHIVE_TOKEN")
        store = Bucket(place)
    else:
        store = Folder(Path(place := str(Path(place).expanduser().resolve())))
    if not memory.exists() or memory.read_bytes() != os.fsencode(place):
        if isinstance(store, Folder) and not Path(place).is_dir():
            raise InputError(f"there is no folder {place}; make it, or mount its disk")
        if place != str(own.resolve()) and any(own.glob("*/*/*")):
            raise InputError(f"{own} has sound, which no erasure would reach; move all that is in it to {place} first")
        folder.mkdir(parents=True, exist_ok=True)
        durable.replace_file(memory, os.fsencode(place))
    return store


def open_keys(folder: Path, token: str | None) -> Keys:
    """The key follows from the token, so all servers have the same. Those of earlier tokens are kept."""
    path = folder / "store.keys"
    key = hashlib.scrypt((token or "").encode(), salt=b"micmesh store", n=2**14, r=8, p=1, dklen=_KEY_BYTES)
    kept = path.read_bytes() if path.exists() else b""
    keys = [kept[at - _KEY_BYTES : at] for at in range(_KEY_BYTES, len(kept) + 1, _KEY_BYTES)]
    if key not in keys:
        durable.replace_file(path, b"".join([*keys, key]))
    return Keys([*keys, key])
