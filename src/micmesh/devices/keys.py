"""A room's key as a file: 256 random bits in hexadecimal, which only its owner may read."""

import os
import secrets
from contextlib import suppress
from pathlib import Path

from micmesh.common import InputError

_KEY_BYTES = 32


def make_key(path: Path) -> None:
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    except FileExistsError:
        raise InputError(f"{path} exists, and a room may depend on it; choose another name") from None
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from None
    with os.fdopen(descriptor, "w") as file:
        print(secrets.token_hex(_KEY_BYTES), file=file)


def read_key(path: Path) -> bytes:
    try:
        with suppress(ValueError):
            if len(key := bytes.fromhex(path.read_text())) == _KEY_BYTES:
                return key
    except OSError as error:
        raise InputError(f"cannot read the key {path} ({error.strerror}); `micmesh key` makes one") from None
    raise InputError(f"{path} is not a room's key; give a file that `micmesh key` made")
