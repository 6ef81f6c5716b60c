"""`micmesh host` keeps its stops and its saved sound through power cuts that drop unsynced writes, and a full disk."""

import asyncio
import secrets
import time
from contextlib import aclosing, suppress

import pytest

from micmesh.client import Client
from micmesh.client.failover import UnavailableError, UnconfirmedError
from micmesh.client.live import UnreachableError
from micmesh.common import IDEMPOTENCY_KEY
from micmesh.events import Frame, Saved
from tests.field import hosts
from tests.field.cards import needs_cards
from tests.field.powered_host import MEETINGS, ROOM, URL, PoweredHost
from tests.stored.venue import until

pytestmark = [pytest.mark.slow, pytest.mark.whole_room, needs_cards]


@pytest.fixture
def host(tmp_path):
    with hosts.loopback(), PoweredHost(tmp_path) as host:
        host.start()
        host.await_the_room()
        yield host


def hear_until_saved(host, then=lambda: None):
    """Returns the keys of some 40 new frames that were called saved. `then` runs while the talk goes on."""

    async def hear():
        since, new, saved = time.time(), set(), set()
        async with asyncio.timeout(90), aclosing(host.client.events(ROOM)) as events:
            async for event in events:
                if isinstance(event, Frame) and event.captured_at > since:
                    new.add((event.stream, event.seq))
                if isinstance(event, Saved) and (event.stream, event.seq) in new:
                    saved.add((event.stream, event.seq))
                if len(saved) == 40:
                    then()
                    break
        return saved

    return asyncio.run(hear())


def hears_new_sound(host):
    """Listens for 5 s. A node that has booted would be told to listen within 2."""

    async def hear():
        since = time.time()
        with suppress(TimeoutError):
            async with asyncio.timeout(5), aclosing(host.client.frames(ROOM)) as frames:
                async for frame in frames:
                    if frame.captured_at > since:
                        return True
        return False

    return asyncio.run(hear())


def open_a_meeting(host):
    return host.ask("POST", *MEETINGS, title="Board", retention_days=30)["id"]


def once_taken(host, method, *path, key="", or_kept=False):
    """Repeats the request under one key while it gets no answer or a 503, as the documents ask.

    With `or_kept`, a 503 that says that the order stands will do.
    """
    client = Client(URL, host.token)
    client._headers[IDEMPOTENCY_KEY] = key or secrets.token_hex(16)

    def attempt():
        try:
            return asyncio.run(client.request(method, *path))
        except (UnavailableError, UnreachableError) as error:
            print(method, *path, "was refused:", error)
            if or_kept and isinstance(error, UnconfirmedError) and error.stands:
                return True
            raise OSError(error) from None

    return until(f"an answer to {method} {path}", attempt)


def test_power_cuts_undo_no_mute_take_no_saved_frame_and_put_none_in_doubt(host):
    id = open_a_meeting(host)
    saved = hear_until_saved(host)
    until("every node's word", lambda: host.ask("POST", *MEETINGS, id, "mute")["confirmed"])
    host.cut_the_power()
    host.start()
    host.await_the_room()
    assert not hears_new_sound(host) and host.ask("GET", *MEETINGS, id)["muted_because"] == "asked"

    once_taken(host, "POST", *MEETINGS, id, "unmute")
    saved |= hear_until_saved(host, then=host.cut_the_power)
    host.start()
    once_taken(host, "POST", *MEETINGS, id, "close")
    host.await_the_room()
    assert saved <= host.exported(id) and host.ask("GET", *MEETINGS, id)["doubt"] is None


def test_on_a_full_disk_a_close_holds_and_the_host_starts_for_reading_and_deleting(host):
    old = open_a_meeting(host)
    hear_until_saved(host)
    host.ask("POST", *MEETINGS, old, "close")
    # What is still pending at a power cut is put in doubt if another meeting has followed, and no deletion takes that.
    until("its last sound", lambda: not host.ask("GET", *MEETINGS, old)["saving"])
    id = open_a_meeting(host)
    saved = hear_until_saved(host)
    host.fill_the_disk()
    assert host.ask("POST", *MEETINGS, id, "close")["state"] == "closed"
    host.fill_the_disk()
    host.cut_the_power()
    host.start()
    host.await_the_room()
    shown = host.ask("GET", *MEETINGS, id)
    assert (shown["state"], shown["doubt"]) == ("closed", None) and not hears_new_sound(host)

    assert host.ask("GET", *MEETINGS, old)["state"] == "closed"
    # So short a meeting may free too little to note that it has been swept. See journal/site-races.md.
    once_taken(host, "DELETE", *MEETINGS, old, key="the deletion", or_kept=True)
    assert [meeting["id"] for meeting in host.ask("GET", "meetings")["meetings"]] == [id]
    host.free_the_disk()
    assert once_taken(host, "DELETE", *MEETINGS, old, key="the deletion")["id"] == old
    assert saved <= host.exported(id)
