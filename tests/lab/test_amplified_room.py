"""The virtual desk in a whole room on virtual time: from the tracker's word to the client and the archive."""

from unittest.mock import patch

import pytest
import soundfile

from micmesh.commands.cli import main
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.gateway.clear import ClearFrames
from micmesh.lab.emulation.memory_archive import MemoryArchive

pytestmark = pytest.mark.virtual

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
