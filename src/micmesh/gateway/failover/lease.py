"""Bounds how far a gateway may publish beyond what a successor can find out.

The gateway announces each stream's frontier to the whole room, and a successor goes on from there. So it publishes only
a window of frames past a frontier that two keepers have heard, and only for a second. A takeover then repeats under
1 s of audio, whatever became of the gateway.

An announcement that the keepers miss goes to the archive, whose answer does as well. A successor must then ask there
too, so each announcement says whether it must. A leader that has lost the archive says that it need not, and keeps to
that until two keepers have heard otherwise.

A twin that takes over has what was left of its leader's lease. So its first frames wait for nobody, and yet a third
gateway that has not heard of it repeats no more.
"""

import math

import msgspec

from micmesh.archive.exchange import Announced, Known
from micmesh.gateway.stamps import stamp_of
from micmesh.gateway.versions import COPIES
from micmesh.protocol.messages import ReplicaSet
from micmesh.protocol.messages.wire import MALFORMED
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.timing import LEASE_FRAMES, LEASE_S

_SHORT_FRAMES = 4  # with no more than this left of a window, it is renewed ahead of time
_SHORT_S = 0.4  # and likewise with no more than this left of the second
_REMEMBERED = 64


class Lease:
    def __init__(self, predecessor: ReplicaSet | None = None) -> None:
        self.confirmed = 0  # the number of the newest announcement that two keepers have heard, or the archive has
        self.kept = ReplicaSet(0, 0, ())  # the newest that two keepers have heard
        self._announced: dict[int, ReplicaSet] = {}  # by number
        self._heard: dict[int, int] = {}  # by keeper, the newest number
        self._limits: dict[str, int] = {}  # by stream, the first seq that may not be published
        self.ends_at_s = -math.inf
        self._lent_for = 0  # the number of the announcement that a predecessor's lease covers
        self._forsworn_in = -1 if predecessor is None or predecessor.may_use_archive else 0  # the archive was

    @property
    def may_use_archive(self) -> bool:
        """Whichever announcement a successor goes on from, that sends it to the archive."""
        return self.kept.number > self._forsworn_in

    @property
    def told(self) -> int:
        """The number of the newest announcement whose ends and links may be published."""
        return max(self.confirmed, self._lent_for)

    def inherit(self, frames: dict[str, int], ends_at_s: float) -> None:
        """Before the first announcement, takes how many frames each successor may have until then."""
        self._limits, self.ends_at_s, self._lent_for = frames, ends_at_s, 1

    def frames_left(self, stream: str, seq: int) -> int:
        return max(self._limits.get(stream, 0) - seq, 0)

    def announced(self, replica_set: ReplicaSet) -> None:
        self._announced[replica_set.number] = replica_set
        self._announced.pop(replica_set.number - _REMEMBERED, None)
        if not replica_set.may_use_archive:
            self._forsworn_in = replica_set.number

    def heard(self, keeper: int, number: int) -> None:
        if number <= self.kept.number or number not in self._announced:
            return
        self._heard[keeper] = number
        numbers = sorted(self._heard.values(), reverse=True)
        if len(numbers) >= COPIES and (number := numbers[COPIES - 1]) > self.kept.number and number in self._announced:
            self.kept = self._announced[number]
            self.renew(number)

    def renew(self, number: int) -> None:
        if number > self.confirmed and number in self._announced:
            self.confirmed, progress = number, self._announced[number].progress
            self._limits = {it.stream: it.seq + LEASE_FRAMES for it in progress.frontiers if it.is_open}
            self.ends_at_s = progress.at + LEASE_S

    def end(self, now_s: float) -> None:
        self.ends_at_s = min(self.ends_at_s, now_s)

    def permits(self, stream: str, seq: int, now_s: float) -> bool:
        return now_s < self.ends_at_s and seq < self._limits.get(stream, 0)

    def runs_short(self, stream: str, seq: int, now_s: float) -> bool:
        return not self.permits(stream, seq + _SHORT_FRAMES, now_s + _SHORT_S)

    def has_lapsed(self, now_s: float) -> bool:
        """Nobody has answered for a long while, so that asking often would only waste the air."""
        return now_s > self.ends_at_s + LEASE_S and bool(self.confirmed)

    def rests_on_the_archive(self, now_s: float) -> bool:
        return self.confirmed > self.kept.number and now_s > self.kept.progress.at + LEASE_S

    def nears_the_archive(self, now_s: float) -> bool:
        """It rests on that, or soon will. Keepers who are sent no frames answer only if they are polled."""
        return self.rests_on_the_archive(now_s + _SHORT_S)

    def for_the_archive(self, newest: ReplicaSet, held: Announced, is_urgent: bool) -> Announced | None:
        """That announcement, if the keepers have missed the one before, or it `is_urgent` and cannot wait for them.

        Or else a blank, if what the archive has `held` is stale.
        """
        kept = self.kept
        is_missed = is_urgent or newest.number > kept.number + 1
        if self.may_use_archive and is_missed and newest.progress.frontiers:
            return Announced(*newest.rank, msgspec.msgpack.encode(newest))
        is_stale = held.number < kept.number if held.term == kept.term else (held.term, held.number) <= kept.inherited
        return Announced(*kept.rank) if held.packed and is_stale else None


def announcement_in(archive: Known | None, keys: Keyring) -> ReplicaSet | None:
    if archive is None or not archive.announced.packed:
        return None
    try:
        announcement = msgspec.msgpack.decode(archive.announced.packed, type=ReplicaSet)
    except MALFORMED:
        return None
    return announcement if announcement.stamp == stamp_of(announcement, keys) else None
