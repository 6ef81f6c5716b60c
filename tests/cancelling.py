"""Cancels some work after each of the event loop's callbacks in turn, on virtual time, and sees whether it ends."""

import asyncio
import selectors
import socket
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from functools import partial
from itertools import count
from typing import Any, Literal, TypeAlias
from unittest.mock import patch

from aiohttp import web

from micmesh.events import Frame, to_message

# Sets the scene, and gives work that goes on until it is cancelled.
Scene: TypeAlias = Callable[[], AbstractAsyncContextManager[Coroutine[Any, Any, object]]]
Manner: TypeAlias = Literal["serves", "drops", "freezes", "is silent", "is unavailable"]

_ENDS_WITHIN_S = 60.0
_CANCELLED_AGAIN_AFTER_S = 0.37  # at which no timer falls


class _VirtualLoop(asyncio.SelectorEventLoop):
    """It has real sockets. Whenever none is ready, its clock leaps to the next timer."""

    def __init__(self) -> None:
        def select(timeout_s: float | None) -> list[Any]:
            if not (ready := poll(0)):
                self._now_s += timeout_s or 0.0
            return ready

        self._now_s = 0.0
        selector = selectors.DefaultSelector()
        poll, selector.select = selector.select, select
        super().__init__(selector)

    def time(self) -> float:
        return self._now_s


def lost_cancellations(scene: Scene, first_s: float) -> list[int]:
    """Returns the callbacks, of all in the work's first seconds, after which a cancellation did not end it."""
    lost = list[int]()
    for callbacks in count():
        with asyncio.Runner(loop_factory=_VirtualLoop) as runner:
            cancelled_at_s, has_ended = runner.run(_cancel_after(scene, callbacks))
        if not has_ended:
            lost.append(callbacks)
        if cancelled_at_s > first_s:
            break
    return lost


async def _cancel_after(scene: Scene, callbacks: int) -> tuple[float, bool]:
    def run_and_count(handle: asyncio.Handle) -> None:
        run(handle)
        if next(done) == callbacks:
            task.cancel()
            cancelled_at_s.set_result(loop.time())

    loop, run, done = asyncio.get_running_loop(), asyncio.Handle._run, count()
    cancelled_at_s = loop.create_future()
    async with scene() as work:
        task = asyncio.create_task(work)
        with patch.object(asyncio.Handle, "_run", run_and_count):
            await asyncio.wait([cancelled_at_s, task], return_when=asyncio.FIRST_COMPLETED)
        assert cancelled_at_s.done(), f"the work ended by itself, with {task.result()}"
        await asyncio.wait([task], timeout=_ENDS_WITHIN_S)
        has_ended = task.cancelled()
        while not task.done():
            task.cancel()
            await asyncio.sleep(_CANCELLED_AGAIN_AFTER_S)
    return cancelled_at_s.result(), has_ended


@asynccontextmanager
async def stub_server(manner: Manner) -> AsyncIterator[str]:
    """Gives its URL. One that drops or freezes first answers pings, and sends a WebSocket a few frames."""
    runner = web.ServerRunner(web.Server(partial(_answer, manner), handler_cancellation=True), shutdown_timeout=0.1)
    await runner.setup()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        await web.SockSite(runner, listener).start()
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            await runner.cleanup()


async def _answer(manner: Manner, request: web.BaseRequest) -> web.StreamResponse:
    if manner == "is silent":
        await asyncio.Future()
    if manner == "is unavailable":
        return web.json_response({"error": "try again"}, status=503)
    if request.path == "/ping":
        return web.Response()
    answer: web.StreamResponse = web.json_response({"alarms": []})
    if request.path.endswith("/live"):
        answer = await _send_frames(request)
    if manner == "drops" and request.transport:
        request.transport.abort()
    elif manner == "freezes":
        await asyncio.Future()
    elif isinstance(answer, web.WebSocketResponse):
        await answer.receive()
    return answer


async def _send_frames(request: web.BaseRequest) -> web.WebSocketResponse:
    connection = web.WebSocketResponse()
    with suppress(ConnectionError):
        await connection.prepare(request)
        for seq in range(3):
            await connection.send_bytes(
                to_message(Frame("aspen", "1", seq, 1, (1,), (), 1, False, False, 1024, "", 0, 0))
            )
            await asyncio.sleep(0.25)
    return connection
