"""The archive keeps sound as the nodes coded it, with the clear signal of an open meeting."""

import zlib
from unittest.mock import Mock

import numpy as np
import pytest
import soundfile
from msgspec.structs import replace

from micmesh.archive.copy import write_copy
from micmesh.archive.segment import Coded, cut
from micmesh.archive.spans import stamp
from micmesh.commands.cli import main
from micmesh.dsp import codec
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.events import Frame
from micmesh.gateway.versions import frame_event, with_digest
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol.messages import ClearFrame, FrameRecord, Topic
from tests.gateway.staff import erase_in, listening_from_boot

pytestmark = pytest.mark.virtual

HISS, CLEAR = (codec.encode(np.random.default_rng(seed).normal(0, 0.01, 1024).astype("f4"), 0.02) for seed in (1, 2))


def hiss():
    return frame_event("aspen", with_digest(FrameRecord("1-a", 0, 0, 1, 2, (2,), (), False, 9.0, 9.2, b"", HISS)))


def segments_of(room):
    return [it for server in room._room.archive.memory.servers for it in server.segments("stubbed")]


def pages_of(room):
    return room._room.archive.memory.history("stubbed")


@pytest.fixture
def room(monkeypatch):
    """Its head sends a clear frame with each frame, asked or not."""
    emit = stubs._ScriptedHead._emit

    def emit_both(head, slot):
        emit(head, slot)
        for stream, _ in (key for key in head._emitted if key[1] == slot):
            head._link.send(Topic.CLEAR, ClearFrame(stream, slot, CLEAR))

    monkeypatch.setattr(stubs._ScriptedHead, "_emit", emit_both)
    with StubbedRoom(talkers=1, loss=0) as room:
        yield room


def test_a_frame_is_stored_as_it_was_coded_and_read_as_it_was_published():
    (segment,) = cut([(9.2, frame := hiss())], None, 9.2, coded=[Coded("1-a", 0, HISS)])
    assert frame.audio and segment.contents().records == ((9.2, frame),)
    assert len(zlib.decompress(segment.body[4:])) < len(HISS) + 300


def test_a_frame_that_its_coded_bytes_do_not_give_keeps_its_own_samples():
    frame = replace(hiss(), audio=b"\7\0" + hiss().audio[2:])
    (segment,) = cut([(9.2, frame)], None, 9.2, coded=[Coded("1-a", 0, HISS)])
    assert frame != hiss() and segment.contents().records == ((9.2, frame),)


@pytest.mark.slow
def test_the_clear_signal_is_stored_only_in_a_meeting_and_also_through_a_long_outage(room):
    room.run(3)
    assert room.archived() and not any(page.clear for page in pages_of(room))
    listening_from_boot(room)
    room.run(2)
    room.strike(at_s=5, do="pause", target="archive", count=3, for_s=14)
    room.run(20)
    frames = [it for it in room.archived() if isinstance(it, Frame) and 4 < it.captured_at - STARTED_AT < 20]
    clear = {(it.stream, it.seq): it.clear for page in pages_of(room) for it in page.clear}
    assert len(frames) > 240 and {clear.get((it.stream, it.seq)) for it in frames if not it.degraded} == {CLEAR}


def test_an_erasure_takes_the_coded_and_the_clear_sound_off_the_servers(room):
    listening_from_boot(room)
    room.run(8)
    covers = erase_in(room, STARTED_AT + 3, STARTED_AT + 6)
    erased = {(it.stream, it.seq) for it, _ in room.frames if covers(it)}
    room.run(3)
    left = {(it.stream, it.seq) for segment in segments_of(room) for it in segment.contents().coded}
    assert len(erased) > 40 and len(left) > 40 and left.isdisjoint(erased)
    assert all(it.is_intact() for it in room.archived() if isinstance(it, Frame))


@pytest.mark.slow
@pytest.mark.parametrize("clear", [False, True])
def test_an_export_transcribes_the_clear_signal_and_has_its_sound_if_asked(room, clear, tmp_path, monkeypatch):
    listening_from_boot(room)
    room.run(8)
    write_copy(tmp_path / "archive", "stubbed", pages_of(room))
    monkeypatch.setattr("micmesh.client.transcript.Transcript.receive", receive := Mock())
    words = f"stubbed --start {stamp(STARTED_AT + 3)} --stop {stamp(STARTED_AT + 6)} --ungated {'--clear' * clear}"
    words += " --transcript --recogniser tests.proxy.recognisers:Stopwatch"
    assert main(["archive", "export", str(tmp_path), *words.split(), "--out", str(tmp_path / "out")]) == 0
    assert [call.args[0].audio for call in receive.mock_calls].count(pcm_of(CLEAR)) > 40
    written = soundfile.read(tmp_path / "out/mixdown.flac", dtype="int16")[0].tobytes().count(pcm_of(CLEAR))
    assert written > 40 if clear else not written
