"""How far each of a room's streams reaches, and which goes on from which, as far as one client's feed has learnt."""

from collections.abc import Iterable

from msgspec.structs import replace

from micmesh.archive.summary import FRAME_S, Extent, Summary
from micmesh.events import SameTalker
from micmesh.gateway.api.recent import Recent


class KnownStreams:
    def __init__(self, recent: Recent) -> None:
        self.recent = recent
        self.links: dict[str, list[SameTalker]] = {}  # by later stream
        self.takeovers: dict[str, SameTalker] = {}  # by earlier stream
        self._older: dict[str, Extent] = {}  # from pages of history, which reach further back than the gateway knows

    def meet(self, summary: Summary) -> None:
        self._older |= summary.streams
        self.meet_links(summary.links)

    def meet_links(self, links: Iterable[SameTalker]) -> None:
        for link in links:
            if link not in self.links.setdefault(link.stream, []):
                self.links[link.stream].append(link)
                if link.takeover:
                    self.takeovers[link.earlier] = link

    def recorded_extent_of(self, stream: str) -> Extent | None:
        """Returns how far memory or the archive has that stream."""
        return self.recent.extents.get(stream) or self._older.get(stream)

    def extent_of(self, stream: str) -> Extent | None:
        """Returns how far that stream was published, even if none of it is stored."""
        extent, link = self.recorded_extent_of(stream), self.takeovers.get(stream)
        if link is None:
            return extent and extent.whole
        if extent:
            return replace(extent, published=max(extent.published, link.from_seq or 0)).whole
        later = self.extent_of(link.stream)
        return later and Extent.up_to((link.from_seq or 0) - 1, later.began_at - FRAME_S)
