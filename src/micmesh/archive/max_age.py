"""Earlier versions gave NATS a `max_age`, which it applies as it starts, by whatever date the machine then has.

So it is taken out of the stream's settings on the disk. NATS believes those only with their HighwayHash-64.
"""

import hashlib
import os
import re
import struct
from pathlib import Path

_SET = re.compile(rb'"max_age":[1-9]\d*')
_TAKEN_OUT = b'"max_age": 0'  # NATS writes no space, so a start that was cut short knows to write the hash again
_LOW, _ALL = 2**32 - 1, 2**64 - 1
_SEEDS = (
    (0xDBE6D5D5FE4CCE2F, 0xA4093822299F31D0, 0x13198A2E03707344, 0x243F6A8885A308D3),
    (0x3BD39E10CB0EF593, 0xC0ACF169B5F18A8C, 0xBE5466CF34E90C6C, 0x452821E638D01377),
)
_ZIPPER = 3, 12, 2, 5, 14, 1, 15, 0, 11, 4, 10, 13, 9, 6, 8, 7


def take_out(folder: Path) -> None:
    """From every stream of a server that is not running. Raises OSError."""
    for path in folder.glob("jetstream/*/streams/micmesh-*-segments/meta.inf"):
        if _TAKEN_OUT in (settings := _SET.sub(_TAKEN_OUT, path.read_bytes())):
            key = hashlib.sha256(path.parent.name.encode()).digest()
            _replace(path, settings)
            _replace(path.with_suffix(".sum"), _highway_hash(key, settings).hex().encode())


def _replace(path: Path, content: bytes) -> None:
    if path.read_bytes() != content:
        with (draft := path.with_suffix(".draft")).open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
        os.sync()


def _highway_hash(key: bytes, data: bytes) -> bytes:
    mul0, mul1 = map(list, _SEEDS)
    v0 = [seed ^ word for seed, word in zip(mul0, _words(key), strict=True)]
    v1 = [seed ^ _swapped(word) for seed, word in zip(mul1, _words(key), strict=True)]

    def update(lanes: list[int]) -> None:
        for at, lane in enumerate(lanes):
            v1[at] = v1[at] + mul0[at] + lane & _ALL
            mul0[at] ^= (v1[at] & _LOW) * (v0[at] >> 32)
            v0[at] = v0[at] + mul1[at] & _ALL
            mul1[at] ^= (v0[at] & _LOW) * (v1[at] >> 32)
        for source, target in (v1, v0), (v0, v1):
            packed = struct.pack("<4Q", *source)
            zipped = _words(bytes(packed[half + at] for half in (0, 16) for at in _ZIPPER))
            target[:] = [one + other & _ALL for one, other in zip(target, zipped, strict=True)]

    whole, size = len(data) // 32 * 32, len(data) % 32
    for first in range(0, whole, 32):
        update(_words(data[first : first + 32]))
    if size:
        v0[:] = [it + (size << 32) + size & _ALL for it in v0]
        halves = struct.unpack("<8I", struct.pack("<4Q", *v1))
        v1[:] = _words(struct.pack("<8I", *((it << size | it >> 32 - size) & _LOW for it in halves)))
        head, odd = data[whole : whole + size // 4 * 4], data[whole + size // 4 * 4 :]
        if size >= 16:
            update(_words(head.ljust(28, b"\0") + data[-4:]))
        else:
            tail = odd and bytes([odd[0], odd[len(odd) // 2], odd[-1]])
            update(_words(head.ljust(16, b"\0") + tail.ljust(16, b"\0")))
    for _ in range(4):
        update([_swapped(v0[at]) for at in (2, 3, 0, 1)])
    return (v0[0] + v1[0] + mul0[0] + mul1[0] & _ALL).to_bytes(8, "little")


def _words(packet: bytes) -> list[int]:
    return list(struct.unpack("<4Q", packet))


def _swapped(word: int) -> int:
    return (word >> 32 | word << 32) & _ALL
