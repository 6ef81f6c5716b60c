"""What a mover needs of a store, and the two kinds that there are: a folder, and a bucket of an S3 service."""

import asyncio
import errno
import math
import os
import shutil
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from typing import Protocol, TypeVar
from urllib.parse import unquote, urlsplit

from micmesh import durable
from micmesh.common import InputError

T = TypeVar("T")

_TIMEOUT_S = 10.0
_WHOLE_TIMEOUT_S = 120.0  # for all of an object
_TRY_AGAIN_AFTER_S = 300.0  # whether a bucket really deletes
_LEFT_FREE_BYTES = 64 << 20  # NATS may be on the same disk
_SECRETS = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"
_SETTINGS = *_SECRETS, "AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"


class StoreError(Exception):
    """A mover cannot do its work just now. The message is for a technician."""


class Store(Protocol):
    """Every method raises StoreError. What one has done is durable when it returns, and every later call sees it."""

    async def names(self, folder: str) -> list[str]:
        """Of the objects and the folders directly in it."""

    async def get(self, path: str, part: tuple[int, int] | None = None) -> bytes | None:
        """None if there is no such object. A part is cut at the object's end."""

    async def put(self, path: str, data: bytes, *, erases: bool = False) -> None:
        """What `erases` gives its room back, so it may use what is otherwise left free."""

    async def delete(self, path: str) -> None: ...


@asynccontextmanager
async def _failing(store: object, timeout_s: float, kind: type[Exception] = OSError) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        raise StoreError(f"the store {store} did not answer within {timeout_s:g} s") from None
    except (OSError, kind) as error:
        raise StoreError(
            f"the store {store} fails: {' '.join(str(error).partition('Debug source')[0].split())[:400]}"
        ) from None


class Folder:
    """It never makes its root, so a disk that is not mounted is away, and not empty."""

    def __init__(self, root: Path, *, is_mount: bool = False) -> None:
        self._root, self._is_mount = root, is_mount
        self._threads = ThreadPoolExecutor(8)  # its own, since a dead mount keeps them for ever

    async def names(self, folder: str) -> list[str]:
        return await self._if_there(lambda: [it.name for it in (self._root / folder).iterdir()]) or []

    async def get(self, path: str, part: tuple[int, int] | None = None) -> bytes | None:
        def get() -> bytes:
            try:
                with (self._root / path).open("rb") as file:
                    size = os.fstat(file.fileno()).st_size
                    start, stop = part or (0, size)
                    file.seek(start)
                    return file.read(max(min(stop, size) - start, 0))
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                os.scandir(self._root).close()  # which fails too, if the whole disk is away
                return b""  # a bad sector is damage, which a scrub mends

        return await self._if_there(get, _TIMEOUT_S if part else _WHOLE_TIMEOUT_S)

    async def put(self, path: str, data: bytes, *, erases: bool = False) -> None:
        def put() -> None:
            # Two more servers may be erasing on this disk.
            left_bytes = min(2 * len(data), _LEFT_FREE_BYTES) if erases else _LEFT_FREE_BYTES
            if shutil.disk_usage(self._root).free < left_bytes + len(data):
                raise OSError("its disk is full")
            for folder in reversed(Path(path).parents[:-1]):
                (self._root / folder).mkdir(mode=0o700, exist_ok=True)
                durable.sync((self._root / folder).parent)
            durable.replace_file(self._root / path, data)

        await self._run(put, _WHOLE_TIMEOUT_S)

    async def delete(self, path: str) -> None:
        def delete() -> None:
            (self._root / path).unlink()
            durable.sync((self._root / path).parent)

        await self._if_there(delete)

    async def _if_there(self, work: Callable[[], T], timeout_s: float = _TIMEOUT_S) -> T | None:
        def attempt() -> T | None:
            with suppress(FileNotFoundError, NotADirectoryError):
                return work()
            os.scandir(self._root).close()
            return None

        return await self._run(attempt, timeout_s)

    async def _run(self, work: Callable[[], T], timeout_s: float) -> T:
        def if_mounted() -> T:
            if self._is_mount and not self._root.is_mount():
                raise OSError("its disk is not mounted; if it is now a plain folder, remove the server's store.mount")
            return work()

        async with _failing(self._root, timeout_s):
            return await asyncio.get_running_loop().run_in_executor(self._threads, if_mounted)


@contextmanager
def _without_other_settings() -> Iterator[None]:
    """obstore reads every AWS_ variable, and some of them, such as AWS_ENDPOINT_URL_S3, overrule its arguments."""
    hidden = {it: os.environ.pop(it) for it in [*os.environ] if it.upper().startswith("AWS_") and it not in _SETTINGS}
    try:
        yield
    finally:
        os.environ.update(hidden)


class Bucket:
    """It talks only to the address that it is given, and looks for credentials only in the environment."""

    def __init__(self, url: str) -> None:
        from obstore.exceptions import BaseError  # only an archive server with a bucket needs to load this
        from obstore.store import S3Store

        try:
            parts = urlsplit(url)
            bucket, _, prefix = unquote(parts.path).strip("/").partition("/")
            if parts.scheme not in ("http", "https") or not (parts.hostname and bucket) or parts.port == 0:
                raise ValueError
            if parts.username or parts.query or parts.fragment or " " in parts.netloc:
                raise ValueError
            if not all(map(os.environ.get, _SECRETS)):
                raise InputError(f"set {' and '.join(_SECRETS)} for the store {url}")
            self._url, self._error = url, BaseError
            self._keeps_versions, self._tried_at_s = False, -math.inf
            with _without_other_settings():
                self._bucket = S3Store(
                    bucket,
                    prefix=prefix or None,
                    endpoint=f"{parts.scheme}://{parts.netloc}",
                    access_key_id=os.environ[_SECRETS[0]].strip(),
                    secret_access_key=os.environ[_SECRETS[1]].strip(),
                    client_options={"allow_http": True, "timeout": timedelta(seconds=_WHOLE_TIMEOUT_S)},
                    disable_bulk_delete=True,  # which not every service has
                    retry_config={"max_retries": 2},
                )
        except (ValueError, BaseError):
            raise InputError("write --store as a folder, or as https://HOST[:PORT]/BUCKET[/PREFIX]") from None

    async def names(self, folder: str) -> list[str]:
        async with _failing(self._url, _TIMEOUT_S, self._error):
            listed = await self._bucket.list_with_delimiter_async(folder)
        paths = [*listed["common_prefixes"], *(it["path"] for it in listed["objects"])]
        return [path.rpartition("/")[2] for path in paths]

    async def get(self, path: str, part: tuple[int, int] | None = None) -> bytes | None:
        async with _failing(self._url, _TIMEOUT_S if part else _WHOLE_TIMEOUT_S, self._error):
            with suppress(FileNotFoundError):
                try:
                    answer = await self._bucket.get_async(path, options={"range": part} if part else {})
                except self._error:
                    if part and (await self._bucket.head_async(path))["size"] <= part[0]:
                        return b""
                    raise
                return bytes(await answer.bytes_async())
        return None

    async def put(self, path: str, data: bytes, *, erases: bool = False) -> None:
        async with _failing(self._url, _WHOLE_TIMEOUT_S, self._error):
            if not erases:
                await self._refuse_versioning()
            # No erasure would find a part that a multipart upload has left behind.
            await self._bucket.put_async(path, data, use_multipart=False)

    async def delete(self, path: str) -> None:
        async with _failing(self._url, _TIMEOUT_S, self._error):
            try:
                await self._bucket.delete_async(path)
            except FileNotFoundError:  # S3 itself answers 204 for an object that it lacks, so that may be another's 404
                folder, _, name = path.rpartition("/")
                if name in await self.names(folder):
                    raise

    async def require_deletion(self) -> None:
        """It tries afresh, since versioning may have been turned on just before a deletion."""
        self._tried_at_s = -math.inf
        async with _failing(self._url, _TIMEOUT_S, self._error):
            await self._refuse_versioning()

    async def _refuse_versioning(self) -> None:
        """Such a bucket only hides what is deleted. A version's id does not prove that it is kept, so this tries."""
        if time.monotonic() > self._tried_at_s + _TRY_AGAIN_AFTER_S:
            path = f"trial_{os.urandom(8).hex()}"
            version = (await self._bucket.put_async(path, b"?"))["version"]
            await self._bucket.delete_async(path)
            is_kept = version is not None and version != "null" and await self._may_have(path, version)
            self._keeps_versions, self._tried_at_s = is_kept, time.monotonic()
        if self._keeps_versions:
            raise OSError("it keeps what is deleted; turn off its versioning, and remove its old versions")

    async def _may_have(self, path: str, version: str) -> bool:
        """Only a 404 shows that it is gone. These credentials may not be allowed to read versions."""
        try:
            with suppress(self._error):
                await self._bucket.get_async(path, options={"version": version})
        except FileNotFoundError:
            return False
        return True
