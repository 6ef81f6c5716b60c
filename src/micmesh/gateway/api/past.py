"""What the live API needs of the archive."""

from collections.abc import AsyncGenerator
from typing import Protocol

from micmesh.archive.history import IsSpared, Page
from micmesh.archive.summary import Summary

SLACK_S = 1.0  # a reading names no hole in its first half second


class Past(Protocol):
    """Its coroutines raise ArchiveUnreachableError."""

    @property
    def steady_since(self) -> float:
        """When a server last came back, or infinity while too few answer."""

    def pages_since(self, since: float, is_spared: IsSpared | None = None) -> AsyncGenerator[Page, None]: ...

    async def summary_at(self, at: float) -> Summary: ...
