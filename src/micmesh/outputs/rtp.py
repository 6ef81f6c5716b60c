"""Sources as the channels of one RTP stream: L24 at 48 kHz (RFC 3190) in packets of 1 ms, and its SDP (RFC 8866).

That is AES67's payload. It is not AES67, whose timestamps must come from a PTP clock.
"""

import ipaddress
import secrets
import struct
from collections.abc import Sequence

import numpy as np
from scipy import signal

from micmesh.common import RATE_HZ, Samples

MOST_CHANNELS = 8  # as many as fit an Ethernet frame
MULTICAST_TTL = 16

_UP = 3
_PACKET_SAMPLES = 48
_PAYLOAD_TYPE = 96
_HEADER = struct.Struct(">BBHII")
_FULL_SCALE = 2**23
_LOW_PASS = _UP * signal.firwin(145, 7800, window=("kaiser", 8.0), fs=_UP * RATE_HZ)


def describe(room: str, sources: Sequence[str], origin: str, host: str, port: int) -> str:
    scope = f"/{MULTICAST_TTL}" if ipaddress.ip_address(host).is_multicast else ""
    lines = [
        "v=0",
        f"o=- {port} 0 IN IP4 {origin}",
        f"s=micmesh {room}",
        f"c=IN IP4 {host}{scope}",
        "t=0 0",
        f"m=audio {port} RTP/AVP {_PAYLOAD_TYPE}",
        f"i={', '.join(sources)}",
        f"a=rtpmap:{_PAYLOAD_TYPE} L24/{_UP * RATE_HZ}/{len(sources)}",
        "a=ptime:1",
        "a=recvonly",
    ]
    return "".join(f"{line}\r\n" for line in lines)


class Packetiser:
    def __init__(self, channels: int) -> None:
        self._filter_state = np.zeros((channels, len(_LOW_PASS) - 1))
        self._ssrc, self._sequence, self._timestamp = secrets.randbits(32), secrets.randbits(16), secrets.randbits(32)

    def packets(self, block: Samples) -> list[bytes]:
        """`block` is (channel, sample) at 16 kHz, and a whole number of milliseconds long."""
        stuffed = np.zeros((len(block), _UP * block.shape[1]))
        stuffed[:, ::_UP] = block
        upsampled, self._filter_state = signal.lfilter(_LOW_PASS, [1.0], stuffed, zi=self._filter_state)
        whole = np.ascontiguousarray(np.rint(upsampled.T * _FULL_SCALE).clip(-_FULL_SCALE, _FULL_SCALE - 1), ">i4")
        payloads = whole.view(np.uint8).reshape(-1, _PACKET_SAMPLES * len(block), 4)[:, :, 1:]
        return [self._header() + payload.tobytes() for payload in payloads]

    def _header(self) -> bytes:
        self._sequence, self._timestamp = (self._sequence + 1) % 2**16, (self._timestamp + _PACKET_SAMPLES) % 2**32
        return _HEADER.pack(0x80, _PAYLOAD_TYPE, self._sequence, self._timestamp, self._ssrc)
