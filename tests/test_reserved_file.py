"""A record in space that was set aside."""

import pytest

from micmesh.reserved_file import ReservedFile

SLOT = 4096


def test_each_write_goes_in_place_and_is_read_back(tmp_path):
    ReservedFile(path := tmp_path / "reserve", SLOT).set_aside()
    before = path.stat()
    for record in b"first", b"x" * ReservedFile(path, SLOT).most_bytes, b"", b"last":
        ReservedFile(path, SLOT).write(record)
        assert ReservedFile(path, SLOT).record == record
    assert (path.stat().st_ino, path.stat().st_size) == (before.st_ino, before.st_size)


@pytest.mark.parametrize("writes", [1, 2])
def test_a_write_that_is_torn_anywhere_leaves_the_record_before(tmp_path, writes):
    file = ReservedFile(path := tmp_path / "reserve", SLOT)
    for _ in range(writes):
        file.write(b"old")
    old = path.read_bytes()
    file.write(b"new, and longer")
    new = path.read_bytes()
    differing = [at for at in range(len(old)) if old[at] != new[at]]
    for at in differing[1:]:
        for torn in new[:at] + old[at:], old[:at] + new[at:]:
            path.write_bytes(torn)
            assert ReservedFile(path, SLOT).record == b"old"


def test_a_record_that_does_not_fit_is_refused(tmp_path):
    (file := ReservedFile(tmp_path / "reserve", SLOT)).write(b"old")
    with pytest.raises(OSError, match="too large"):
        file.write(bytes(SLOT))
    assert ReservedFile(tmp_path / "reserve", SLOT).record == b"old"
