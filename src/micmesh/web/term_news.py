"""What a proxy tells a gateway whenever it asks for its term."""

from collections.abc import Mapping
from typing import Self

from msgspec import Struct


class TermNews(Struct, frozen=True, omit_defaults=True):
    served: bool = False  # the room's other gateway is giving clients frames
    down: bool = False  # the other's machine refuses connections, so it surely does not run
    other: str = ""  # the other's URL

    def query(self) -> dict[str, str]:
        flags = {"served": self.served, "down": self.down}
        return {name: "1" for name, holds in flags.items() if holds} | {"other": self.other}

    @classmethod
    def of_query(cls, query: Mapping[str, str]) -> Self:
        return cls("served" in query, "down" in query, query.get("other", ""))
