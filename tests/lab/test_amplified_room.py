"""Loudspeakers in a whole room on virtual time: from the tracker's word to the client and the archive."""

import json
from unittest.mock import patch

import pytest
import soundfile

from micmesh.commands.cli import main
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.events import is_nameless
from micmesh.gateway.clear import ClearFrames
from micmesh.lab.emulation.memory_archive import MemoryArchive

ROOM = "name = 'hall'\nnodes = 16\ntalkers = 1\nat_once = 1\nrt60_s = 0.6\nsize_m = [14, 10, 4]\n"


def spy(kind, method):
    return patch.object(kind, method, autospec=True, side_effect=getattr(kind, method))


@pytest.mark.slow
@pytest.mark.parametrize("pa", ["presenter", "none"])
def test_only_with_loudspeakers_does_the_desk_run_and_its_frames_reach_the_client_and_the_archive(pa, tmp_path) -> None:
    (scenario := tmp_path / "hall.toml").write_text(
        f"duration_s = 18\n[[room]]\n{ROOM}layout = 'classroom'\npa = '{pa}'"
    )
    with spy(ClearFrames, "take_from_the_desk") as answered, spy(MemoryArchive, "read_back") as read_back:
        assert main(["run", str(scenario), "--virtual", "--clear", "--out", str(tmp_path / "run")]) == 0
    assert answered.called == (pa == "presenter")
    if answered.called:
        made = {answer.coded for (_, answer, _), _ in answered.call_args_list if answer.stream}
        stored = {it.clear for page in read_back.call_args.args[0].history("hall") for it in page.clear}
        files = (tmp_path / "run/clear/hall").iterdir()
        heard = b"".join(soundfile.read(it, dtype="int16")[0].tobytes() for it in files)
        assert len(made) > 50
        assert min(len(made & stored), sum(pcm_of(it) in heard for it in made)) > 0.9 * len(made)


@pytest.mark.slow
def test_a_stream_ends_while_another_has_the_microphone_and_its_talker_is_on_time_in_a_linked_one(tmp_path) -> None:
    room = ROOM.replace("talkers = 1", "talkers = 2")
    (scenario := tmp_path / "hall.toml").write_text(f"duration_s = 30\n[[room]]\n{room}pa = 'roving'")
    assert main(["run", str(scenario), "--virtual", "--out", str(tmp_path / "run")]) == 0
    events = [json.loads(it) for it in (tmp_path / "run/events.jsonl").read_text().splitlines()]
    frames = [it for it in events if it["type"] == "frame" and not is_nameless(it["stream"])]
    linked = {it["stream"] for it in events if it["type"] == "same_talker"}
    resumed = [it for it in frames if it["stream"] in linked]
    assert len(linked) >= 2 and len(resumed) > len(frames) / 4
    assert sum(it["degraded"] or it["late"] for it in resumed) < 0.2 * len(resumed)
