"""A keeper, and what it has on its disk."""

from random import Random

from msgspec.structs import replace

from micmesh.node.keeper.keeper import Keeper
from micmesh.node.keeper.wal import CAPACITY_BYTES, WriteAheadLog
from micmesh.protocol import wal_records
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    DurableAck,
    Frame,
    FrameVersion,
    MemoryAck,
    Message,
    RecoverReply,
    RecoverRequest,
    ReplicaSet,
    Replicate,
    Superseded,
    VersionsReply,
    VersionsRequest,
)
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append, Arrival, Note, Remove, Send, Synced
from tests.protocol.bare_link import keys_of

STREAM = 2**52


def version(seq: int, term: int = 1, coded: bytes = b"audio") -> FrameVersion:
    return FrameVersion(
        STREAM, seq, 100 + seq, 3, 2, (2, 4), (), False, 50.0, 50.2, bytes(16), coded, term, lsn=seq + 1
    )


class Bench:
    """One keeper, with the test as its gateway and its disk."""

    def __init__(self, files: dict[str, bytes] | None = None, listened_s: float = 2) -> None:
        self._link, self._gateway = Link(5, keys_of(5), Random(1)), Link(GATEWAY_ID, keys_of(GATEWAY_ID), Random(2))
        self._keeper = Keeper(self._link, files or {})
        self.files = dict(files or {})
        self.appends: list[Append] = []
        self._keeper.step(0)
        self.now_s = listened_s

    def tell(self, *messages: Message) -> list[Message]:
        self.now_s += 0.21
        for message in messages:
            self._keeper.receive(Heard(GATEWAY_ID, message, self.now_s))
        self._keeper.step(self.now_s)
        said = []
        for effect in self._link.flush():
            assert not isinstance(effect, Note), "too large for a datagram"
            if isinstance(effect, Send) and (heard := self._gateway.open(Arrival(effect.datagram, 0))):
                said.append(heard.message)
            elif isinstance(effect, Append):
                self.appends.append(effect)
            elif isinstance(effect, Remove):
                del self.files[effect.file]
        return said

    def replicate(self, *versions: FrameVersion) -> list[Message]:
        term = versions[0].term
        return self.tell(replica_set(term), Replicate(term, versions[-1].lsn, tuple((each, 0) for each in versions)))

    def sync(self, ok: bool = True) -> list[Message]:
        append = self.appends.pop(0)
        self.files[append.file] = self.files.get(append.file, b"") + (append.data if ok else append.data[:9])
        self._keeper.synced(Synced(append.token, ok))
        return self.tell()

    def recall(self, term: int, archived: int = 0) -> list[FrameVersion]:
        versions: list[FrameVersion] = []
        while True:
            after = (STREAM, versions[-1].seq) if versions else None
            (page,) = [
                it for it in self.tell(RecoverRequest(term, {STREAM: archived}, after)) if isinstance(it, RecoverReply)
            ]
            said = self.tell(VersionsRequest(term, tuple(version[:2] for version in page.versions)))
            versions += [message.version for message in said if isinstance(message, VersionsReply)]
            if not page.more:
                return versions


def replica_set(term: int, release_before: float = 0) -> ReplicaSet:
    return ReplicaSet(term, 1, (5, 300, 301, 302), tuple(range(400, 464)), tuple(range(500, 512)), release_before)


def claims_a_copy(said: list[Message]) -> bool:
    return any(isinstance(message, DurableAck) and any(message.mask) for message in said)


def test_damage_costs_only_the_record_that_it_hits() -> None:
    versions = [version(seq) for seq in range(3)]
    first, second, third = map(wal_records.pack, versions)
    for cut in range(len(second)):
        assert list(wal_records.parse(first + second[:cut] + third)) == [versions[0], versions[2]]
    for bit in range(8 * len(second)):
        flipped = (int.from_bytes(second) ^ 1 << bit).to_bytes(len(second))
        assert list(wal_records.parse(first + flipped + third)) == [versions[0], versions[2]]


def test_a_version_is_acknowledged_at_once_but_called_durable_only_when_synced() -> None:
    bench = Bench()
    said = bench.replicate(version(0))
    assert MemoryAck(1, 1, 0b1) in said and not claims_a_copy(said + bench.tell())
    assert claims_a_copy(bench.sync())


def test_a_failed_write_is_never_acknowledged_and_the_keeper_asks_to_be_relieved() -> None:
    bench = Bench()
    bench.replicate(version(0))
    assert bench.sync(ok=False) == [DurableAck(1, 0, bytes(16), accepts_writes=False)]


def test_a_version_whose_audio_was_not_overheard_is_not_acknowledged() -> None:
    bench = Bench()
    marked = [
        (replace(version(seq), coded=b""), wal_records.audio_hash(coded))
        for seq, coded in enumerate([b"heard", b"lost"])
    ]
    said = bench.tell(replica_set(1), Frame(STREAM, 100, 3, 2, (2, 4), (), b"heard"), Replicate(1, 2, tuple(marked)))
    assert MemoryAck(1, 2, 0b10) in said
    assert bench.recall(2) == [version(0, coded=b"heard")]


def test_a_recall_shuts_out_lower_terms() -> None:
    bench = Bench()
    bench.replicate(version(0))
    bench.recall(2)
    assert not any(isinstance(message, MemoryAck) for message in bench.replicate(version(1)))


def test_a_refusal_cannot_be_taken_for_the_end_of_a_list() -> None:
    """Gateways share an inbox, so the one that does lead once took this for a keeper that held nothing more."""
    bench = Bench()
    bench.recall(3)
    assert bench.tell(RecoverRequest(2, {})) == [Superseded(3)]


def test_a_node_that_has_just_booted_listens_before_it_acknowledges() -> None:
    assert Bench(listened_s=0).replicate(version(0)) == []


def test_after_a_reboot_the_standing_versions_come_back_in_pages_that_fit() -> None:
    bench = Bench()
    versions = [
        version(seq, coded=bytes(size)) for seq, size in enumerate([1200, 5, 1050, 560, 560, 1200, 0, 1130] * 12)
    ]
    revised = replace(versions[3], degraded=True, lsn=200)
    bench.replicate(*versions[:4], revised, *versions[4:])
    bench.sync()
    rebooted = Bench(bench.files)
    rebooted.tell(replica_set(1))
    assert rebooted.recall(2, archived=1) == [*versions[1:3], revised, *versions[4:]]


def test_nothing_is_let_go_until_the_gateway_says_that_the_archive_has_it() -> None:
    bench = Bench()
    bench.replicate(version(0))
    bench.sync()
    bench.tell(replica_set(1, release_before=50.1))
    assert bench.files
    bench.tell(replica_set(1, release_before=50.3))
    assert not bench.files


def test_a_full_wal_refuses_rather_than_forgets() -> None:
    wal = WriteAheadLog(Link(5, keys_of(5), Random(1)), {})
    taken = sum(wal.put(version(seq, coded=bytes(60_000))) for seq in range(CAPACITY_BYTES // 50_000))
    assert taken * 60_000 < CAPACITY_BYTES + 60_000 and not wal.is_healthy(0)
    assert [each.seq for each in wal.recover(RecoverRequest(9, {}))] == list(range(taken))
