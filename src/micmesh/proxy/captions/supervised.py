"""Captions for people who are in the room: they keep to the present, and show their supervisor that they work."""

import asyncio
import os
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

import msgspec

from micmesh import vital
from micmesh.client.asr import Passes, Transcribe, load_recogniser
from micmesh.client.captions import caption
from micmesh.client.lines import ENGLISH_ONLY, Vocabulary
from micmesh.client.live import UnreachableError
from micmesh.events import Event, Frame
from micmesh.proxy.captions.jobs import JOB, TROUBLE, Job
from micmesh.proxy.transcripts.lines import ANYBODYS, Line, Read
from micmesh.proxy.transcripts.run import Run

LONGEST_BREAK_S = 30.0  # that is caught up on. A gateway needs the archive for much more, and that may be away too.
BACK_S = 40.0  # such a break and the phrase that it cut. A gateway has that in memory, with any stream that was young.

_PAST_AWAITED_S = 5.0  # a gateway that has restarted too needs the archive for it
_BEAT_EVERY_S = 1.0
_SLOW_LOADING_S = 30.0
_SILENCES_EVERY_S = 15.0
_LONGEST_RECOGNITION_S = 60.0


class Sequel(NamedTuple):
    """What it takes to go on from an earlier recogniser."""

    events: AsyncIterator[Event]  # from `BACK_S` ago
    read: Read

    @property
    def skipped(self) -> Read:
        """Also what a talker said before the first run began. That is for the transcript, and not for the screens."""
        talkers = {key: its for key, its in self.read.items() if its and key != ANYBODYS}
        return {**self.read, **{key: [(its[0][0] - BACK_S, its[0][0]), *its] for key, its in talkers.items()}}


def work(follow: Callable[..., AsyncIterator[Event]], name: str | None, threads: int, vocabulary: Vocabulary) -> None:
    """As the process that `jobs.recognise` starts. Its job has the last word on the vocabulary."""
    job = msgspec.json.decode(os.environ[JOB], type=Job) if JOB in os.environ else Job("", "", vocabulary, None)
    has_loaded = threading.Event()

    def keep_saying_so() -> None:
        while not has_loaded.wait(_SLOW_LOADING_S):
            print(TROUBLE.decode(), "the recogniser is still fetching or loading its models", flush=True)

    def show(line: Line) -> None:
        print(msgspec.json.encode(line).decode(), flush=True)

    def beat() -> None:
        notice = passes.notice or ("" if passes.knows(job.vocabulary.languages) else ENGLISH_ONLY)
        print(TROUBLE.decode(), *notice.split(), end="\n\n", flush=True)

    vital.start_thread("loading", keep_saying_so)
    passes = load_recogniser(name)
    has_loaded.set()
    sequel = None if job.read is None else Sequel(follow(back_s=BACK_S), job.read)
    asyncio.run(caption_the_present(follow, passes, show, beat, threads, sequel, lambda: job.vocabulary))


async def caption_the_present(
    follow: Callable[[], AsyncIterator[Event]],
    recogniser: Passes | Transcribe,
    show: Callable[[Line], None],
    beat: Callable[[], None],
    threads: int,
    sequel: Sequel | None = None,
    vocabulary: Callable[[], Vocabulary] = Vocabulary,
) -> None:
    """Follows the room afresh after each long break. There is no `beat` while a recognition hangs."""
    began_s: list[float] = []  # of the recognitions that are under way
    run, told_at_s = Run(sequel.read, skipped=sequel.skipped) if sequel else Run({}), time.monotonic()

    @contextmanager
    def timed() -> Iterator[None]:
        began_s.append(now_s := time.monotonic())
        try:
            yield
        finally:
            began_s.remove(now_s)

    async def keep_beating() -> None:
        while True:
            if all(time.monotonic() - it < _LONGEST_RECOGNITION_S for it in began_s):
                beat()
            await asyncio.sleep(_BEAT_EVERY_S)

    def show_all(lines: list[Line]) -> None:
        for line in lines:
            show(line)

    def settle(until: float) -> None:
        nonlocal told_at_s
        if time.monotonic() > told_at_s + _SILENCES_EVERY_S:
            told_at_s = time.monotonic()
            show_all(run.silences(until))

    async with vital.alongside(keep_beating()):
        events = _until_a_break(sequel.events, _PAST_AWAITED_S) if sequel else _until_a_break(follow())
        while True:
            with suppress(UnreachableError):
                return await caption(
                    _noted(events, run),
                    recogniser,
                    lambda it: show(run.line_of(it)),
                    threads=threads,
                    vocabulary=vocabulary,
                    rename=lambda it: show_all(run.renamed(it)),
                    is_read=run.is_read,
                    is_worded=run.is_worded,
                    settled=settle,
                    watch=timed,
                )
            events = _until_a_break(follow())


async def _noted(events: AsyncIterator[Event], run: Run) -> AsyncIterator[Event]:
    async for event in events:
        if isinstance(event, Frame):
            run.note(event)
        yield event


async def _until_a_break(events: AsyncIterator[Event], first_frame_s: float | None = None) -> AsyncIterator[Event]:
    """A gateway that waits for the archive answers pings and sends nothing. In a quiet room, nothing is lost."""
    while True:
        try:
            async with asyncio.timeout(first_frame_s or LONGEST_BREAK_S):
                event = await anext(events, None)
        except TimeoutError:
            raise UnreachableError("the room has sent nothing") from None
        if event is None:
            return
        first_frame_s = None if isinstance(event, Frame) else first_frame_s
        yield event
