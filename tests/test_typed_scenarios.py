"""Scenario files as people save and type them: each is read rightly, or refused with what to type instead."""

import pytest

from micmesh.common import InputError
from micmesh.lab.scenario import load

CLEAN = 'duration_s = 10  # für alle\n[[room]]\nnodes = 4\nlayout = "boardroom"\n'


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_any_editors_utf_8_is_read(tmp_path, encoding, newline):
    (tmp_path / "s.toml").write_text(CLEAN, encoding, newline=newline)
    scenario = load(tmp_path / "s.toml")
    assert (scenario.duration_s, scenario.rooms[0].nodes, scenario.rooms[0].layout) == (10, 4, "boardroom")


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_another_encoding_is_named_as_the_cause(tmp_path, encoding):
    (tmp_path / "s.toml").write_text(CLEAN, encoding)
    with pytest.raises(InputError, match="save it again with the encoding UTF-8"):
        load(tmp_path / "s.toml")


@pytest.mark.parametrize(
    ("text", "advice"),
    [
        ("", "it is empty"),
        ("# to do\n", "it is empty"),
        ('[[room]]\nname = "Main Hall"', "room[0].name: give up to 48 English letters"),
        ('[[room]]\nlayout = "Boardroom"', '"boardroom", "classroom", "rounds"'),
        ('[[fault]]\ntarget = "boss"', '"time_master", a number'),
        ("[[room]]\nlayout = boardroom\n", "put text in quotes"),
        ("[[room]]\nlayout = \u201cboardroom\u201d", "use plain quotes"),
        ("[[room]]\nrt60_s = 0,5", "decimal point"),
        ("[[room]]\ndesk_feed = True", "true or false, in small letters"),
        ('[[room]]\nrecording = "C:\\Users\\takes"', "single quotes"),
        ('[[room]]\nnodes = "4"', "Expected a whole number, got text; leave out the quotes"),
        ("[[room]]\nNodes = 4", "did you mean `nodes`?"),
        ("[[room]]\nduration_s = 4", "move it to the top"),
        ("[radio]\nzzz = 4", "the keys here are kbps, loss"),
        ("[room]\nnodes = 4", "write [[room]]"),
        ("duration_s = 10 s", "leave out the unit"),
        ("duration_s: 10", "write key = value"),
        ("duration_s\u00a0= 10", "unusual space"),
    ],
)
def test_a_refusal_says_what_to_type(tmp_path, text, advice):
    (tmp_path / "s.toml").write_text(text, "utf-8")
    with pytest.raises(InputError) as refusal:
        load(tmp_path / "s.toml")
    assert advice in str(refusal.value)
    assert "\n" not in str(refusal.value)
