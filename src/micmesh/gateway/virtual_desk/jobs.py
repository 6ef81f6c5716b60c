"""What a gateway and its virtual desk's worker say to each other: a job for each slot, and an answer to each job."""

from msgspec import Struct


class Claim(Struct, frozen=True, array_like=True):
    """A head's frame in which its talker may have spoken, and had a microphone by the tracker's word."""

    stream: int
    active_percent: int
    coded: bytes


class Job(Struct, frozen=True, array_like=True):
    slot: int  # of the frame that is wanted
    signals: dict[int, bytes]  # by node: the block of the slot after, which completes that frame
    claims: list[Claim]  # of the frame before, since the heads are still at work on this one
    is_amplified: bool  # the tracker has just heard the loudspeakers
    speaking: tuple[int, ...] = ()  # the streams whose talkers likely spoke in the frame before, amplified or not


class Answer(Struct, frozen=True, array_like=True):
    slot: int
    stream: int | None = None  # that the loudspeakers carry, if any
    coded: bytes = b""
