"""Opens a server's store and its keys. Its folder remembers both, so that no later start loses sight of moved sound."""

import asyncio
import hashlib
import os
from pathlib import Path

from micmesh import durable
from micmesh.archive.tiers.objects import Keys
from micmesh.archive.tiers.store import Bucket, Folder, Store, StoreError
from micmesh.common import InputError

_KEY_BYTES = 32


def open_store(folder: Path, given: str | None, token: str | None) -> Store:
    """The one that is given, or else the last that was, or else one in the server's own folder."""
    own, memory, mount = folder / "store", folder / "store.place", folder / "store.mount"
    last = os.fsdecode(memory.read_bytes()).strip() if memory.exists() else ""
    if not (place := (given or "").strip() or last):
        own.mkdir(mode=0o700, parents=True, exist_ok=True)
        return Folder(own)
    bucket = None
    if "://" in place:
        if not token:
            raise InputError("the store's key is made from the archive's token, so set MICMESH_ARCHIVE_TOKEN")
        bucket = Bucket(place)
    else:
        place = str(Path(place).expanduser().resolve())
    if place != last:
        if not bucket and not Path(place).is_dir():
            raise InputError(f"there is no folder {place}; make it, or mount its disk")
        old = Path(last) if last and "://" not in last else own
        if any(old.glob("*/[0-9]*/*")) and (bucket or not old.samefile(place)):
            raise InputError(f"{old} has sound, which no erasure would reach; move all that is in it to {place} first")
        if "://" in last:
            _require_empty(last, place, memory)
        folder.mkdir(parents=True, exist_ok=True)
        mount.unlink(missing_ok=True)
        if not bucket and Path(place).is_mount():  # without its disk, it would look like an empty store
            mount.touch()
        durable.replace_file(memory, os.fsencode(place))
    return bucket or Folder(Path(place), is_mount=mount.exists())


def _require_empty(url: str, successor: str, memory: Path) -> None:
    async def has_sound(bucket: Bucket) -> bool:
        for room in await bucket.names(""):
            for day in filter(str.isdecimal, await bucket.names(room)):
                if await bucket.names(f"{room}/{day}"):  # some services list a folder that has been emptied
                    return True
        return False

    way_out = f"If it is gone for good, or this is only its new address, remove {memory}"
    try:
        is_empty = not asyncio.run(has_sound(Bucket(url)))
    except (InputError, StoreError) as error:
        raise InputError(f"the last store may have sound, which no erasure would reach ({error}). {way_out}") from None
    if not is_empty:
        raise InputError(f"{url} has sound, which no erasure would reach; move it all to {successor} first. {way_out}")


def open_keys(folder: Path, token: str | None) -> Keys:
    """The key follows from the token, so all servers have the same. Those of earlier tokens are kept."""
    path = folder / "store.keys"
    key = hashlib.scrypt((token or "").encode(), salt=b"micmesh store", n=2**14, r=8, p=1, dklen=_KEY_BYTES)
    kept = path.read_bytes() if path.exists() else b""
    keys = [kept[at - _KEY_BYTES : at] for at in range(_KEY_BYTES, len(kept) + 1, _KEY_BYTES)]
    if key not in keys:
        durable.replace_file(path, b"".join([*keys, key]))
    return Keys([*keys, key])
