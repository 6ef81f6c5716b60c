"""How `micmesh host` stops. It lets a meeting that has ended be saved, and then has its nodes write what is not."""

import asyncio
import math
import signal
import time
from collections.abc import Callable
from contextlib import suppress

from micmesh import vital
from micmesh.client import Client
from micmesh.client.failover import UnavailableError
from micmesh.client.live import UnreachableError
from micmesh.commands.host_parts import Parts, say
from micmesh.common import InputError

_SAVED_WITHIN_S = 30.0  # it takes 2 to 6 s, and systemd waits for 90
_ASK_EVERY_S = 0.2
_WRITTEN_WITHIN_S = 4.0  # unless a disk is in trouble


def stop_signals() -> asyncio.Queue[signal.Signals]:
    """Returns a queue that gets each SIGTERM and Ctrl-C from now on, and one SIGHUP: a closed terminal may send two."""
    signals, loop = asyncio.Queue[signal.Signals](), asyncio.get_running_loop()

    def note(number: signal.Signals) -> None:
        signals.put_nowait(number)
        if number == signal.SIGHUP:
            loop.add_signal_handler(number, lambda: None)

    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
        if signal.getsignal(number) != signal.SIG_IGN:  # as Ctrl-C is for a shell's background job
            loop.add_signal_handler(number, note, number)
    return signals


async def await_the_saving(owner: Callable[[], Client], room: str, signals: asyncio.Queue[signal.Signals]) -> bool:
    """Waits until it is known that no meeting has stopped and is unsaved. Returns False if it has had to give up."""
    is_saved = False

    async def may_be_saving() -> bool:
        try:
            return bool((await owner().request("GET", "rooms", room, "meetings", "latest"))["saving"])
        except (UnavailableError, UnreachableError):  # the gateway or the proxy is late, or is being started again
            return True

    async def watch() -> None:
        nonlocal is_saved
        with suppress(InputError):  # there is no meeting
            if await may_be_saving():
                say("Waiting for the meeting's last seconds to be saved. Ctrl-C stops at once.")
                while await may_be_saving():
                    await asyncio.sleep(_ASK_EVERY_S)
        is_saved = True

    await vital.first_of(watch(), signals.get(), asyncio.sleep(_SAVED_WITHIN_S))
    return is_saved


async def watch_the_writing(parts: Parts, is_stopping: asyncio.Event, signals: asyncio.Queue[signal.Signals]) -> None:
    """Runs while the nodes stop. If they are in trouble it says so, and only then does a signal end them."""
    await is_stopping.wait()
    until_s = time.monotonic() + _WRITTEN_WITHIN_S
    while not parts.unwritten.most_s() and time.monotonic() < until_s:
        await asyncio.sleep(_ASK_EVERY_S)
    if unwritten_s := parts.unwritten.most_s():
        say(f"The disk refuses {math.ceil(unwritten_s)} s of sound that is not saved. Make room now; Ctrl-C loses it.")
    else:
        say("Waiting for the nodes to write what is not saved. Ctrl-C may lose it.")
    while not signals.empty():
        signals.get_nowait()
    await signals.get()
    parts.kill_the_nodes()


def report_a_loss(parts: Parts, *, is_saved: bool) -> bool:
    """Says what the stop has left undone, once all parts have ended. Returns whether there is any such thing."""
    if unwritten_s := parts.unwritten.most_s():
        say(f"Up to {math.ceil(unwritten_s)} s of sound are lost, since the disk is full or failing.")
    elif parts.has_killed_a_node:
        say("A node had not written its sound, so what was not saved may be lost.")
    elif not is_saved:
        say("The last meeting may not be saved yet. Its sound is on the disk: start the host again to finish that.")
    else:
        return False
    return True
