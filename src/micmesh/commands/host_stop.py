"""How `micmesh host` stops. A meeting's last seconds are only in its nodes' memory until it is saved."""

import asyncio
import signal
from collections.abc import Callable
from contextlib import suppress

from micmesh import vital
from micmesh.client import Client
from micmesh.client.failover import UnavailableError
from micmesh.client.live import UnreachableError
from micmesh.commands.host_parts import say
from micmesh.common import InputError

_SAVED_WITHIN_S = 30.0  # it takes 2 to 6 s, and systemd waits for 90
_ASK_EVERY_S = 0.2
_MOST_TRIES = 5


def stop_signals() -> asyncio.Queue[signal.Signals]:
    """Returns a queue that gets each SIGTERM and each Ctrl-C from now on."""
    signals = asyncio.Queue[signal.Signals]()
    for number in signal.SIGTERM, signal.SIGINT:
        if signal.getsignal(number) != signal.SIG_IGN:  # as Ctrl-C is for a shell's background job
            asyncio.get_running_loop().add_signal_handler(number, signals.put_nowait, number)
    return signals


async def await_the_saving(owner: Callable[[], Client], room: str, signals: asyncio.Queue[signal.Signals]) -> bool:
    """Waits while the room's last meeting has stopped and is not saved. Returns False if it has had to give up."""
    is_saving = False

    async def ask_whether_it_is_saving() -> bool:
        """On a busy machine the gateway or the proxy may answer too late."""
        for _ in range(_MOST_TRIES):
            with suppress(UnavailableError, UnreachableError):
                return bool((await owner().request("GET", "rooms", room, "meetings", "latest"))["saving"])
            await asyncio.sleep(_ASK_EVERY_S)
        return is_saving

    async def watch() -> None:
        nonlocal is_saving
        with suppress(InputError):  # there is no meeting
            while await ask_whether_it_is_saving():
                if not is_saving:
                    say("Waiting for the meeting's last seconds to be saved. Ctrl-C stops at once.")
                is_saving = True
                await asyncio.sleep(_ASK_EVERY_S)
            is_saving = False

    await vital.first_of(watch(), signals.get(), asyncio.sleep(_SAVED_WITHIN_S))
    return not is_saving
