"""A second proxy for a virtual venue, with a folder and cables of its own."""

from unittest.mock import patch

from micmesh.common import InputError
from micmesh.lab.emulation.memory_archive import MemoryServers
from tests.proxy.virtual_venue import VirtualVenue


class _Servers(MemoryServers):
    def __init__(self, proxy):
        super().__init__(proxy.room.archive)
        self._proxy = proxy

    async def _ask(self, room, request):
        if not self._proxy.archive_answers:
            raise InputError("the archive does not answer")
        return await super()._ask(room, request)


class SecondProxy(VirtualVenue):
    """Whatever is not its own is the venue's. Stop it before the story ends."""

    def __init__(self, venue, name="second"):
        self._venue, self._running = venue, None
        self.folder = venue.folder.with_name(name)
        self.gateway_answers = self.archive_answers = True

    def __getattr__(self, name):
        return getattr(self._venue, name)

    async def __aenter__(self):
        await self.start_the_proxy()
        return self

    async def __aexit__(self, *_):
        await self.stop_the_proxy()

    def cut_off(self):
        self.gateway_answers = self.archive_answers = False

    def reconnect(self):
        self.gateway_answers = self.archive_answers = True

    def follow_the_gateways_date(self):
        self._venue.follow_the_gateways_date()

    def _servers(self):
        return _Servers(self)


def listens(venue):
    """Whether the gateway tells its nodes to."""
    announcer = venue.room.listening
    return announcer.state.stop is None and announcer._may_order(venue.room.clock())


def labelled(label):
    """Of two orders to listen that have one rank, the greater label is the latest."""
    return patch("micmesh.orders.giver.new_label", lambda: label)
