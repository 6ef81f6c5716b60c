"""Prints the floor of each role: thousandths of a core for a process that does only what the role cannot avoid.

    python benchmarks/floors.py SECONDS

It wakes as the role must, does its arithmetic, and seals and sends. It hears nothing, except that a keeper must open
every frame and sync it. Run it beside a room, so that its caches are as cold as a node's.
"""

import gc
import os
import select
import socket
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from micmesh.dsp.codec import _codec
from micmesh.dsp.primitives._samples import interpolate, to_float16
from micmesh.dsp.primitives.resample import EXPANSIONS
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.dsp.tracking._sketch import sketch

_SLOTS_A_WAKE = {"spare": 4, "member": 1, "keeper": 2, "time master": 0.25}
_COPIES, _STREAMS = 3, 8
_SOUND = np.convolve(np.random.default_rng(0).normal(0, 0.01, 2 * BLOCK), np.hanning(9)).astype(np.float32)


def floor_of(role: str) -> float:
    slots, seconds, nonce = _SLOTS_A_WAKE[role], float(sys.argv[1]), bytes(14)
    cipher, block = AESGCM(bytes(16)), np.empty(BLOCK, np.float32)
    frame = cipher.encrypt(nonce, bytes(400), b"")
    with socket.socket(type=socket.SOCK_DGRAM) as port, tempfile.TemporaryFile(buffering=0) as log:
        port.bind(("127.0.0.1", 0))
        address, began_s = port.getsockname(), time.process_time()
        for _ in range(round(seconds / SLOT_S / slots)):
            select.select((), (), (), SLOT_S * slots)
            data = b""
            if role == "keeper":
                log.write(b"".join([cipher.decrypt(nonce, frame, b"") for _ in range(int(slots) * _STREAMS)]))
                os.fsync(log.fileno())
            for _ in range(int(slots) * (role != "keeper")):
                interpolate(EXPANSIONS, _SOUND, 100.3, 1.00005, block)
                to_float16(block)
                data += sketch(block) + (_codec.encode(block, 0.007, 320) if role == "member" else b"")
            port.sendto(cipher.encrypt(nonce, data, b""), address)
    return 1000 * (time.process_time() - began_s) / seconds


if __name__ == "__main__":
    gc.freeze()
    with ProcessPoolExecutor(_COPIES * len(_SLOTS_A_WAKE)) as pool:
        floors = np.reshape([*pool.map(floor_of, [*_SLOTS_A_WAKE] * _COPIES)], (_COPIES, -1)).mean(axis=0)
    print(", ".join(f"{role} {floor:.2f}" for role, floor in zip(_SLOTS_A_WAKE, floors, strict=True)))
