"""Opens a server's store and its keys. Its folder remembers both, so that no later start loses sight of moved sound."""

import asyncio
import os
import re
from contextlib import suppress
from pathlib import Path

from micmesh import durable
from micmesh.archive.servers import archive_key
from micmesh.archive.tiers.identity import KnownStore
from micmesh.archive.tiers.objects import Keys
from micmesh.archive.tiers.order_copies import ORDERS
from micmesh.archive.tiers.store import Bucket, Folder, Store, StoreError
from micmesh.common import InputError

_OWN, _PLACE, _MOUNT, _ID = "store", "store.place", "store.mount", "store.id"  # in the server's folder


def open_store(folder: Path, given: str | None, token: str | None) -> KnownStore:
    """The one that is given, or else the last that was, or else one in the server's own folder."""
    memory = folder / _PLACE
    last = os.fsdecode(memory.read_bytes()).strip() if memory.exists() else ""
    if "://" in (place := (given or "").strip() or last):
        if not token:
            raise InputError("the store's key is made from the archive's token, so set MICMESH_ARCHIVE_TOKEN")
        Bucket(place)  # refuses a bad address
    elif place and (place := str(Path(place).expanduser().resolve())) != last and not Path(place).is_dir():
        raise InputError(f"there is no folder {place}; make it, or mount its disk")
    if not memory.exists():
        for name in _MOUNT, _ID:
            (folder / name).unlink(missing_ok=True)
    if not last:
        (folder / _OWN).mkdir(mode=0o700, parents=True, exist_ok=True)
    if place not in (last, str(Path(last or folder / _OWN).resolve())):
        asyncio.run(_leave(folder, last, place))
    if place != last or not memory.exists():
        durable.replace_file(memory, os.fsencode(place))
    if place and Path(place).is_mount():  # a store that is still empty has no id
        (folder / _MOUNT).touch()
    return _opened(folder, place, is_mount=(folder / _MOUNT).exists())


def _opened(folder: Path, place: str, *, is_mount: bool = False) -> KnownStore:
    path = Path(place) if place else folder / _OWN
    complaint = (
        f"{place or path} lacks the file id_... of this server's store: mount its disk, or put back all that it held. "
        f"If it is gone for good, remove {folder / _PLACE}, and restart the server"
    )
    store = Bucket(place) if "://" in place else Folder(path, is_mount=is_mount)
    outer = "" if path.is_relative_to(folder.resolve()) else place.encode(errors="replace").decode()
    return KnownStore(store, folder / _ID, complaint, outer)


async def _leave(folder: Path, last: str, place: str) -> None:
    """The last place must be empty. And one of the two must have the store's id, or its sound may be in a third."""
    way_out = f"If it is gone for good, or this is only its new address, remove {folder / _PLACE}"
    has_id, has_moved = (folder / _ID).exists(), False
    with suppress(StoreError):
        has_moved = has_id and await _opened(folder, place).is_here()
    try:
        old = _opened(folder, last, is_mount=(folder / _MOUNT).exists())
        is_used = await _is_used(old if has_id and not has_moved else old.unchecked)
    except (InputError, StoreError) as error:
        raise InputError(f"the last store may have sound, which no erasure would reach ({error}). {way_out}") from None
    if is_used:
        remedy = f"move all that is in it to {place} first" + f". {way_out}" * bool(last)
        raise InputError(f"{last or folder / _OWN} has sound, which no erasure would reach; {remedy}")
    for name in (_MOUNT,) if has_moved else (_MOUNT, _ID):
        (folder / name).unlink(missing_ok=True)


async def _is_used(store: Store) -> bool:
    for room in (it for it in await store.names("") if re.fullmatch(r"([A-Za-z0-9]|_[0-9a-f]+_)+", it)):
        for day in (it for it in await store.names(room) if it.isdecimal() or it == ORDERS):
            if await store.names(f"{room}/{day}"):  # an emptied folder may still be listed
                return True
    return False


def open_keys(folder: Path, token: str | None) -> Keys:
    """The key follows from the token, so all servers have the same. Those of earlier tokens are kept."""
    path = folder / "store.keys"
    key = archive_key(token)
    kept = path.read_bytes() if path.exists() else b""
    keys = [kept[at - len(key) : at] for at in range(len(key), len(kept) + 1, len(key))]
    if key not in keys:
        durable.replace_file(path, b"".join([*keys, key]))
    return Keys([*keys, key])
