"""The terms on which a calm node leaves its steps to native code, until news comes. See journal/native-routine.md.

Each role decides its own terms, or declines. The routine borrows the roles' counters, and gives them back as it closes.
`Node.step` without a routine is its twin: a room sends the same bytes either way.
"""

import hashlib
from collections.abc import Callable
from types import SimpleNamespace

import msgspec
import numpy as np

from micmesh.dsp import codec
from micmesh.dsp.codec import _codec
from micmesh.dsp.primitives import _samples, resample
from micmesh.node.sender import _routine, capture_buffer, member, sketcher
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Signal, Topic
from micmesh.protocol.messages.audio import MOST_HELD_MS
from micmesh.protocol.send_schedule import BATCH_SLOTS
from micmesh.protocol.station import Capture, Overslept, Routine, Send, Station
from micmesh.protocol.timesync import master
from micmesh.protocol.timesync.room_clock import ClockTerms


class Terms(msgspec.Struct, frozen=True):
    node: Station
    link: Link
    from_s: float
    until_s: float
    last_sample: float  # that the node may record
    usual_late_s: float  # this and the next are `Starvation`'s
    put_off: list[tuple[float, float]]
    clock: ClockTerms
    capture: capture_buffer.CaptureBuffer
    signals: member.SignalTerms
    sketches: sketcher.SketchTerms
    beacons: master.BeaconTerms | None
    # It is given the sound that is uncut, the blocks that were cut, and each signal with its room time of sending.
    take_back: Callable[[bytes, list[tuple[int, float, float, bytes]], list[tuple[Signal, float]]], None]

    def open(self) -> Routine:
        return _routine.NativeRoutine(self)


_routine.equip(
    SimpleNamespace(
        interpolate=_samples.interpolate,
        expansions=resample.EXPANSIONS.tobytes(),
        reach=resample.REACH,
        to_float16=_samples.to_float16,
        retry_s=capture_buffer.RETRY_S,
        in_band_rms=_codec.in_band_rms,
        encode=_codec.encode,
        encode_filtered=_codec.encode_filtered,
        finest_share=member.FINEST_SHARE,
        steps=[codec.step_of(bytes([first_byte])) for first_byte in range(256)],
        step_per_floor=member.STEP_PER_FLOOR,
        fine_step_per_floor=codec.FINE_STEP_PER_FLOOR,
        fine_slack=member.FINE_SLACK,
        fine_bytes=codec.MAX_BYTES,
        smeared_bytes=codec.LEAST_SMEARED_BYTES,
        has_pre_echo=lambda block, coded: codec.has_pre_echo(np.frombuffer(block, np.float32), coded),
        punctual_s=member.PUNCTUAL_S,
        most_held_ms=MOST_HELD_MS,
        batch_slots=BATCH_SLOTS,
        early_s=sketcher.EARLY_S,
        quiet_from_s=master.QUIET_FROM_S,
        sparse_topic=Topic.TIME,
        dense_topic=Topic.DENSE_TIME,
        pack=msgspec.msgpack.Encoder().encode,
        replace=msgspec.structs.replace,
        sha256=hashlib.sha256,
        Signal=Signal,
        Send=Send,
        Capture=Capture,
        Overslept=Overslept,
    )
)
