"""An export whose disk fills ends with one line."""

from micmesh.archive import tracks
from micmesh.archive.copy import write_copy
from micmesh.commands.cli import main
from tests.gateway.scripted_room import meeting


def test_an_export_says_so_and_leaves_nothing(tmp_path, monkeypatch, capsys):
    def on_a_full_disk(_, *arguments, opened=tracks.soundfile.SoundFile, **named):
        return opened("/dev/full", *arguments, format="FLAC", **named)

    (tmp_path / "archive").mkdir()
    write_copy(tmp_path / "archive", "aspen", meeting().pages)
    monkeypatch.setattr(tracks.soundfile, "SoundFile", on_a_full_disk)
    assert main(["archive", "export", str(tmp_path), "aspen", "--streams-only", "--out", str(tmp_path / "out")]) == 2
    assert "disk may be full" in capsys.readouterr().err and [it.name for it in tmp_path.iterdir()] == ["archive"]
