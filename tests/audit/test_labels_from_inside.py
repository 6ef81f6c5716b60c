"""`nodes` and `borrowed`, held against what each head really received and what its filter really used."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest

from micmesh.commands.cli import main
from micmesh.dsp.mwf.estimate import Channel, Estimate
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import Samples
from micmesh.node.head.head import Head
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Frame, Heartbeat, Message, Signal
from micmesh.protocol.station import Arrival

SCENARIO = """
duration_s = 14
radio = { loss = 0.12, burst_ms = 60 }
fault = [{ at_s = 8, target = "head", for_s = 2 }, { at_s = 11, do = "partition", target = "any", for_s = 1 }]
room = [{ nodes = 10, talkers = 2, at_once = 1.8, size_m = [8, 6, 3], rt60_s = 0.3 }]
"""
Blocks = Mapping[Channel, Samples]


class Wiretap:
    """Hears what each node opens and sends, and filters every slot again with the unnamed nodes' sound garbled."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.tried: Counter[str] = Counter()
        self.wrong: list[str] = []
        self._received: dict[tuple[int, int], set[int]] = defaultdict(set)  # senders, by receiver and slot
        self._used: dict[tuple[int, int, int], set[int]] = {}  # by head, slot and track
        self._making = 0, 0  # the head that is filtering, and the slot of its frames
        self._tracks: dict[tuple[int, int], int] = {}  # by epoch and stream
        self._judged: set[Frame] = set()
        self._open, self._send, self._push = Link.open, Link.send, Separator.push
        self._filter = Head._filter
        monkeypatch.setattr(Head, "_filter", lambda head, slot, own: self.filter(head, slot, own))
        monkeypatch.setattr(Link, "open", lambda link, arrival: self.open(link, arrival))
        monkeypatch.setattr(Link, "send", lambda link, topic, message: self.send(link, topic, message))
        monkeypatch.setattr(Separator, "push", lambda separator, *blocks: self.push(separator, *blocks))

    def open(self, link: Link, arrival: Arrival) -> Heard | None:
        heard = self._open(link, arrival)
        if heard and isinstance(heard.message, Signal):
            self._received[link.me, heard.message.slot].add(heard.sender)
        return heard

    def filter(self, head: Head, slot: int, own: Samples) -> None:
        self._making = head._link.me, slot - 1
        self._filter(head, slot, own)

    def push(self, separator: Separator, blocks: Blocks, repaired: Blocks) -> dict[int, Estimate]:
        before = deepcopy(separator)
        estimates = self._push(separator, blocks, repaired)
        for track, estimate in estimates.items():
            used = self._used[*self._making, track] = {node for node, _ in estimate.channels}
            if len(used) > 1 and any(node not in used for node, _ in (*blocks, *repaired)):
                self.tried["garbled"] += 1
                again = self._push(deepcopy(before), _garbled(blocks, used), _garbled(repaired, used))
                if not np.array_equal(again[track].voice, estimate.voice):
                    self.wrong.append(f"a node outside {used} shaped {track}")
        return estimates

    def send(self, link: Link, topic: int, message: Message) -> None:
        self._send(link, topic, message)
        if isinstance(message, Heartbeat):
            self._tracks |= {(message.plan.epoch, group.stream): group.track for group in message.plan.groups}
        if not isinstance(message, Frame) or message in self._judged:
            return
        self._judged.add(message)
        named = {*message.nodes, *message.borrowed}
        self.tried["borrowing"] += bool(message.borrowed)
        is_silence = len(named) == 1 and not message.coded  # which names its reference, and has nothing of it
        if not is_silence and (unheard := named - {link.me} - self._received[link.me, message.slot]):
            self.wrong.append(f"head {link.me} names {unheard} in slot {message.slot}, but never heard them")
        made = link.me, message.slot
        if len(named) > 1 and named != (used := self._used[*made, self._tracks[message.epoch, message.stream]]):
            self.wrong.append(f"head {link.me} names {named}, but used {used}")


def _garbled(blocks: Blocks, spared: set[int]) -> Blocks:
    return {channel: block if channel[0] in spared else 3 * block[::-1] for channel, block in blocks.items()}


@pytest.mark.slow
def test_a_frame_names_only_nodes_that_were_heard_and_all_that_shaped_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    wiretap = Wiretap(monkeypatch)
    (tmp_path / "lossy.toml").write_text(SCENARIO)
    assert main(["run", str(tmp_path / "lossy.toml"), "--virtual", "--out", str(tmp_path / "run")]) == 0
    assert not wiretap.wrong
    assert wiretap.tried["garbled"] >= 5
    assert wiretap.tried["borrowing"] >= 20
