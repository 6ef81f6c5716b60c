"""What a command advises when the archive is of a format that it cannot read."""

import pytest

from micmesh.archive.replica import FORMAT, QUORUM_LOG, WITH_TOMBSTONES, OtherFormatError


@pytest.mark.parametrize(
    ("number", "advice"),
    [
        (QUORUM_LOG, "export it with the version that wrote it, and start the servers empty"),
        (WITH_TOMBSTONES, "run `micmesh upgrade`"),
        (FORMAT + 1, "install the later version that wrote it"),
    ],
)
def test_only_an_archive_that_no_upgrade_can_read_is_to_be_emptied(number, advice):
    assert str(OtherFormatError.of("alder", number)).endswith(f"; {advice}")
