"""`verify` checks segments one by one, and must still judge the frame that a reader is given."""

import asyncio
from itertools import product

import pytest
from msgspec.structs import replace

from micmesh.archive.exchange import Request
from micmesh.archive.segment import Coded, cut
from micmesh.archive.spans import Span, is_as_saved, verify
from micmesh.events import Frame, Saved
from micmesh.gateway.versions import frame_event, with_digest
from micmesh.lab.emulation.memory_archive import MemoryServers, at_once
from micmesh.protocol.messages import FrameRecord
from tests.archive.test_coded_frames import CLEAR, HISS
from tests.archive.test_union import Rig


def version(coded):
    return frame_event("fir", with_digest(FrameRecord("1-a", 0, 0, 1, 2, (2,), (), False, 9.0, 9.2, b"", coded)))


def stored(frame, coded, is_saved):
    saved = Saved("fir", frame.stream, frame.seq, frame.digest, (1, 2))
    return [(9.2, it) for it in (frame, saved)[: 1 + is_saved]], [Coded(frame.stream, frame.seq, coded)]


COPIES = {
    "saved": stored(version(HISS), HISS, True),
    "early": stored(version(HISS), HISS, False),
    "another": stored(version(CLEAR), CLEAR, True),
    "another-early": stored(version(CLEAR), CLEAR, False),
    "wrong-sound": stored(replace(version(CLEAR), digest=version(HISS).digest), CLEAR, True),
}


@pytest.mark.parametrize("names", [*product(COPIES, repeat=2)], ids="+".join)
def test_it_finds_damage_if_and_only_if_a_reader_gets_a_frame_that_is_not_as_saved(names):
    rig = Rig(now=10)
    rig.store([Request(1)])
    for name in names:
        rig.now += 1
        (segment,) = cut(COPIES[name][0], None, rig.now, coded=COPIES[name][1])
        at_once(rig.union.store(segment))
    frame, *saves = (it for it in rig.events() if isinstance(it, Frame | Saved))
    is_good = frame.is_intact() and all(is_as_saved(frame, it) for it in saves)
    verdict = asyncio.run(verify(MemoryServers(rig.archive), "fir", Span(0, 20)))
    assert (verdict.frames, verdict.damaged) == (1, [] if is_good else ["1-a:0"])
