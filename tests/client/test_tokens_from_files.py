"""A token that was read from a file has that file's line end (QL5)."""

import asyncio

import pytest

from micmesh.client import Client
from micmesh.commands.cli import main
from tests.gateway.scripted_room import live_room, venue
from tests.proxy.test_access import SECRET


def test_a_line_end_is_no_part_of_a_token():
    async def story():
        async with venue(live_room(), SECRET) as access:
            return [await Client(access.url, SECRET + end).rooms() for end in ("\r", "\n", "\r\n")]

    assert asyncio.run(story()) == [["aspen"]] * 3


@pytest.mark.parametrize("command", [["meeting", "mute", "aspen"], ["captioner"]])
@pytest.mark.parametrize(("token", "url"), [("one\ntwo", "127.0.0.1:1"), ("one", "http://ada:secret@127.0.0.1:1")])
def test_a_token_that_cannot_be_sent_is_refused_in_a_line(command, token, url, capsys):
    assert main([*command, "--token", token, "--url", url]) == 2
    assert "token" in capsys.readouterr().err
