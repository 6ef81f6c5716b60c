"""Keeps a command from writing over what is already there."""

import os
from pathlib import Path

from micmesh.common import InputError


def require_unused(folder: Path, option: str = "--out") -> None:
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        what = "holds another run" if (folder / "run.json").exists() else "is not an empty folder"
        raise InputError(f"{folder} {what}; choose another {option} or remove it")
    parent = next(path for path in folder.absolute().parents if path.exists())
    if not folder.exists() and not (parent.is_dir() and os.access(parent, os.W_OK)):
        raise InputError(f"cannot create {folder}: {parent} is not a folder that may be written")
