"""What may be asked of a client's folder, and how its titles and names become the names of files."""

import re
import unicodedata
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, count

from micmesh.common import InputError

USUAL_LUFS = -18.0  # AES TD1008, for speech
_LEAST_LUFS, _MOST_LUFS = -36, -14
_LONGEST_BYTES = 200
# What some file system refuses, and the controls that make a name read as another.
_UNFIT = re.compile(r'[\x00-\x1f\x7f-\x9f<>:"/\\|?*\u202a-\u202e\u2066-\u2069\ud800-\udfff]|^\.')
_WINDOWS_DEVICE = re.compile(r"^(?=(con|prn|aux|nul|com\d|lpt\d) *(\.|$))", re.IGNORECASE)


@dataclass(frozen=True)
class Deliverable:
    title: str
    lufs: float = USUAL_LUFS  # of the mix


def loudness_from(text: str) -> float:
    try:
        if _LEAST_LUFS <= (lufs := float(text.replace("\N{MINUS SIGN}", "-"))) <= _MOST_LUFS:
            return lufs
    except ValueError:
        pass
    raise InputError(f"the loudness must be from {_LEAST_LUFS} to {_MOST_LUFS} LUFS, such as -23 for broadcast")


def file_name(text: str) -> str:
    """As near to the text as Linux, macOS and Windows all allow."""
    name = _UNFIT.sub("_", " ".join(unicodedata.normalize("NFC", text).split()))
    return _WINDOWS_DEVICE.sub("_", name.encode()[:_LONGEST_BYTES].decode(errors="ignore").rstrip(". ")) or "_"


def distinct(names: Iterable[str]) -> Iterator[str]:
    """The second of a name gets `+2`, and so on. Some file systems ignore case."""
    taken = set[str]()
    for name in names:
        free = next(it for it in chain([name], (f"{name}+{n}" for n in count(2))) if it.casefold() not in taken)
        taken.add(free.casefold())
        yield free
