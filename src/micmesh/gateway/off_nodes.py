"""The nodes that staff have seen to be switched off, so that a mute is confirmed without them."""

from micmesh.protocol.security.roster import Member


class OffNodes:
    """A mark lasts until its node is heard.

    Marks are neither stored nor handed over, since a gateway cannot know what was heard while it was away.
    """

    def __init__(self) -> None:
        self._keys: dict[int, bytes] = {}  # by node, since another node may be given that number

    def __contains__(self, member: Member) -> bool:
        return self._keys.get(member.node) == member.public_key

    def __len__(self) -> int:
        return len(self._keys)

    def mark(self, member: Member) -> None:
        self._keys[member.node] = member.public_key

    def unmark(self, node: int) -> None:
        self._keys.pop(node, None)
