"""When some of a meeting's microphones stand for all of them. The gateway and the coordinator both go by this."""

from collections.abc import Collection, Container, Iterable

from micmesh.protocol.plan import GATEWAY_ID

MOST_BITMAP_BYTES = GATEWAY_ID // 8 + 1


def is_a_quorum(present: Container[int], microphones: Collection[int]) -> bool:
    """Returns whether at least half of those microphones are present, and so hear the room well without the rest."""
    heard = sum(node in present for node in microphones)
    return 2 * heard >= len(microphones)


def bitmap_of(nodes: Iterable[int]) -> bytes:
    """Returns a set of nodes as it is sent and stored: one bit for each number, the lowest first."""
    bits = sum(1 << node for node in set(nodes))
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")


def nodes_in(bitmap: bytes) -> frozenset[int]:
    bits = int.from_bytes(bitmap[:MOST_BITMAP_BYTES], "little")
    return frozenset(node for node in range(bits.bit_length()) if bits >> node & 1)
