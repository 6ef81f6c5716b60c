"""Plays a one-room scenario on virtual time, and prints how old a frame is at each stage of its way.

    python benchmarks/delay_stages.py CHANNEL_SEED scenarios/lively.toml --out RUN [other options of `micmesh run`]

CHANNEL_SEED draws the radio's losses and jitter anew, and leaves the sound as it is. A few such runs on each side tell
two versions apart far better than as many different rooms. Virtual time charges nothing for a station's work.
"""

import sys
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from random import Random
from typing import Any
from unittest.mock import patch

import numpy as np

from micmesh.commands.cli import main
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.gateway.playout.frame_requests import FrameRequester
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.publisher import Publisher
from micmesh.gateway.versions import Version
from micmesh.lab.emulation.channel import Channel
from micmesh.lab.scenario import Radio
from micmesh.node.head.head import Head
from micmesh.protocol.timing import RECORDED_AGE_S

_PERCENTILES = 10, 50, 90, 99


def play(channel_seed: int, words: list[str]) -> dict[str, list[float]]:
    """Returns the ages, by stage, in seconds."""
    ages_s = defaultdict[str, list[float]](list)
    stepped_at_s = 0.0
    make_channel = Channel.__init__

    def seed_anew(channel: Channel, radio: Radio, _: Random) -> None:
        make_channel(channel, radio, Random(channel_seed))

    def note_a_step(_: Head, now_s: float) -> None:
        nonlocal stepped_at_s
        stepped_at_s = now_s

    def note_filtering(head: Head, slot: int, _: object) -> None:
        if usual_s := head._jitter_buffer._arrivals.usual_s:
            ages_s["the last signal is usually in"].append(RECORDED_AGE_S + max(usual_s.values()))
            ages_s["a head filters"].append(head._time.room_s(stepped_at_s) - frame_start_s(slot - 1))

    def note_an_arrival(_: FrameRequester, age_s: float) -> None:
        ages_s["its frame is at the gateway"].append(age_s)

    def note_publishing(_: Publisher, _playout: StreamPlayout, _seq: int, version: Version, now_s: float) -> None:
        if not version.degraded:
            ages_s["and is published"].append(now_s - version.captured_at)

    with ExitStack() as stack:
        stack.enter_context(patch.object(Channel, "__init__", seed_anew))
        stack.enter_context(_spying(Head, "step", note_a_step))
        stack.enter_context(_spying(Head, "_filter", note_filtering))
        stack.enter_context(_spying(FrameRequester, "on_frame", note_an_arrival))
        stack.enter_context(_spying(Publisher, "_frame", note_publishing))
        main(["run", "--virtual", *words])
    return ages_s


def _spying(owner: type, name: str, spy: Callable[..., None]) -> Any:
    method = getattr(owner, name)

    def spied_on(*arguments: object) -> object:
        spy(*arguments)
        return method(*arguments)

    return patch.object(owner, name, spied_on)


if __name__ == "__main__":
    stages = play(int(sys.argv[1]), sys.argv[2:])
    print(f"{'ms, at the percentile':32}", *(f"{percentile:6}" for percentile in _PERCENTILES))
    for stage, its_ages_s in stages.items():
        print(f"{stage:32}", *(f"{1000 * age_s:6.1f}" for age_s in np.percentile(its_ages_s, _PERCENTILES)))
