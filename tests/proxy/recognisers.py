"""Stand-ins for the recogniser: a process that prints given captions, and a plug-in."""

import os
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import pytest

from micmesh.client.asr.engine import NoAnswerError, Reading, evenly_timed, split_words
from micmesh.client.asr.passes import Passes
from micmesh.common import RATE_HZ, Samples
from micmesh.proxy import programs
from micmesh.proxy.captions import board, captioning
from micmesh.proxy.transcripts.lines import Line

_SCRIPT = """import json, time
for caption in {captions!r}:
    fields = dict(zip(("stream", "text", "final", "sure"), caption))
    print(json.dumps(dict(start=time.time(), end=time.time() + 1, talker=caption[0], **fields)), flush=True)
    time.sleep({every_s})
time.sleep(600)"""


def spoken(start, end, stream, text, final):
    return Line(start, end, stream, text, final, stream)


def script_captions(
    monkeypatch: pytest.MonkeyPatch,
    captions: Sequence[tuple[str, str, bool] | tuple[str, str, bool, bool]],
    every_s: float = 0,
) -> None:
    script = _SCRIPT.format(captions=list(captions), every_s=every_s)
    monkeypatch.setattr(programs, "MICMESH", [sys.executable, "-c", script])
    monkeypatch.setattr(captioning, "TICK_S", 0.05)
    monkeypatch.setattr(board, "_DRAFT_TICKS", 1000)  # a draft lasts 50 s, as with the usual ticks


class Away:
    """As a server that does not answer, in a language that has no drafts."""

    def __init__(self) -> None:
        self.transcribe = Passes(lambda _: Reading(), self._fail)

    def _fail(self, _):
        raise NoAnswerError


class Held:
    """Its final pass waits for the file that the variable GO names."""

    def __init__(self) -> None:
        self.transcribe = Passes(lambda request: self._reading("a draft of some words", request), self._final)

    def _final(self, request):
        while not Path(os.environ["GO"]).exists():
            time.sleep(0.05)
        return self._reading("the final words", request)

    def _reading(self, text, request):
        return Reading(evenly_timed(split_words(text), 0, request.seconds), "en")


class Stopwatch:
    def transcribe(self, samples: Samples) -> str:
        return f"{len(samples) / RATE_HZ:.0f} seconds <of> sound"
