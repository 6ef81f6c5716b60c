"""A mutation fuzzer: good input, damaged in the ways that have broken parsers. MICMESH_FUZZ sets how many cases."""

import os
from collections.abc import Iterator, Sequence
from random import Random

CASES = int(os.environ.get("MICMESH_FUZZ", "3000"))
_NESTED = [b"\x91" * 1200 + b"\x00", b"\x81\xa1a" * 400 + b"\x00", b"[" * 5000, b'{"a":' * 2000]
_EXTREMES = [
    *(b"\xc0", b"\xa2\xff\xfe", b"\xcf" + b"\xff" * 8, b"\xd3\x80" + bytes(7), b"\xcb\x7f\xf8" + bytes(6)),
    *(b"\xdd\xff\xff\xff\xff", b"\xc6\xff\xff\xff\xff", b"\xd7\xff" + b"\xff" * 8, b"\xc4\x40" + bytes(64)),
    *(
        b"1e999",
        b"9" * 5000,
        b"-1",
        b"null",
        b"\\ud800",
        b"%00",
        b"%ff",
        b"%",
        b"//[",
        b"\r\n",
        b"\n",
        b"\x1b[2J",
        b"/..",
    ),
]


def mutations(seeds: Sequence[bytes], cases: int = CASES) -> Iterator[bytes]:
    """First every seed with one more field, nested deeply, which a decoder meets only as it skips it."""
    for seed in seeds:
        for nested in _NESTED:
            yield bytes([(seed[0] + 1) % 256]) + seed[1:] + nested
            yield seed[:1] + b'"x":' + nested
            yield bytes([(seed[0] + 1) % 256]) + b"\xa1x" + nested + seed[1:]
    random = Random(0)
    for _ in range(cases):
        data = random.choice(seeds)
        for _ in range(random.choice([1, 1, 2, 4])):
            at = random.randint(0, random.choice([len(data), min(len(data), 24)]))
            other = random.choice(seeds)
            pieces = (
                b"",
                random.randbytes(1),
                random.choice(_EXTREMES),
                random.choice(_NESTED),
                other[at % len(other) :],
            )
            data = data[:at] + random.choice(pieces) + data[at + random.choice([0, 1, 1, 2, 9, len(data)]) :]
        yield data
