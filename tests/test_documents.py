"""The documents' links lead somewhere, and their examples work."""

import asyncio
import re
import socket
from contextlib import suppress
from itertools import count, takewhile
from unittest.mock import Mock
from urllib.parse import unquote, urlsplit

import pytest

from micmesh.client import Client
from micmesh.commands.cli import _command_in, main
from tests.archive.tiered import TieredServers
from tests.documents import GUIDES, RECORDS, ROOT, anchors, commands, commands_in, links, python_examples, tokens
from tests.proxy.talking_venue import SECRET, eventually, hall

__all__ = ["hall"]

COMMANDS = sorted({tuple(words) for page in GUIDES for words in commands(page)})
SPANS = {it.content for page in GUIDES for it in tokens(page) if it.type == "code_inline"}
MENTIONS = sorted({tuple(words) for span in SPANS for words in commands_in(span) if words[0] != "COMMAND"})
STATES = {"open": "open", "mute": "muted", "unmute": "open", "close": "closed"}


def test_every_relative_link_and_anchor_resolves():
    broken = []
    for page in GUIDES + RECORDS:
        for link in map(urlsplit, links(page)):
            target = (page.parent / unquote(link.path)).resolve() if link.path else page
            if link.scheme or (target.exists() and (not link.fragment or unquote(link.fragment) in anchors(target))):
                continue
            broken.append(f"{page.relative_to(ROOT)}: {link.geturl()}")
    assert not broken, "\n".join(broken)


def test_every_page_that_the_code_names_exists():
    files = [
        path
        for folder in ("src/micmesh", "tests", "audit", "benchmarks", "deploy", "scenarios")
        for path in (ROOT / folder).rglob("*")
        if path.suffix in (".py", ".c", ".js", ".html", ".toml", ".yml", ".service")
    ]
    named = {(name, path) for path in files for name in re.findall(r"docs/[\w/-]+\.\w+", path.read_text())}
    assert named and not [(name, path) for name, path in named if not (ROOT / name).exists()]


@pytest.mark.parametrize("code", python_examples("nothing"), ids=count())
def test_a_python_example_runs(code, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for owner, name in ((socket.socket, "connect"), (socket.socket, "sendto"), (socket, "getaddrinfo")):
        monkeypatch.setattr(owner, name, lambda *_, **__: pytest.fail("it needs a server: see `python_examples`"))
    exec(code, {"__name__": "__main__"})


def test_commands_are_found_behind_prompts_variables_and_pipes():
    script = "oak$ KEY=1 micmesh a 'b c' \\\n --d | sox # micmesh e\ncat f | micmesh g && micmesh h > i\nln micmesh j"
    assert list(commands_in(script)) == [["a", "b c", "--d"], ["g"], ["h"]]


def skip_without_its_extra(words):
    if words[0] == "train" or words[:2] == ("replay", "filter"):
        pytest.importorskip("torch")


@pytest.mark.parametrize("words", COMMANDS, ids=" ".join)
def test_a_command_line_is_accepted_by_its_parser(words, monkeypatch):
    skip_without_its_extra(words)
    try:
        module = re.sub("[ -]", "_", _command_in(list(words))[0])
        monkeypatch.setattr(f"micmesh.commands.{module}.run", run := Mock(return_value=0))
        assert main(words) == 0 and run.called
    except SystemExit as end:
        assert end.code == 0 and {"--help", "--version"} & set(words)


@pytest.mark.parametrize("words", MENTIONS, ids=" ".join)
def test_a_command_in_a_sentence_exists_and_has_those_options(words, capsys):
    """A sentence may leave out what the command requires, so it cannot be parsed whole."""
    skip_without_its_extra(words)
    with pytest.raises(SystemExit, match="0"):
        main([*takewhile(lambda word: not word.startswith(("--", "...")), words), "--help"])
    options = re.findall(r"--[\w-]+", capsys.readouterr().out)
    assert {word.partition("=")[0] for word in words if word.startswith("--")} <= set(options)


@pytest.fixture
def servers(tmp_path_factory):
    with TieredServers(tmp_path_factory.mktemp("archive"), "--rooms", "aspen") as it:
        it.unused_rooms = iter(["aspen"])
        yield it


@pytest.mark.slow
def test_the_manuals_commands_hold_correct_share_and_export_a_meeting(hall, tmp_path, monkeypatch, capsys):
    """They run in the manual's order, on a real proxy and archive. Those that erase, or need a doubt, are left out."""
    script = [
        words
        for page in ("meetings", "captions", "exports", "archive", "venue")
        for words in commands(ROOT / "docs/manual" / f"{page}.md")
        if words[0] in ("meeting", "token", "archive") and not {"erase", "delete", "settle", "doubt"} & set(words)
    ]
    monkeypatch.setenv("MICMESH_TOKEN", SECRET)
    monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", hall.servers.token)
    (names := tmp_path / "names.txt").write_text("Siobhán\n")
    actual, tries = {"$SERVERS": ",".join(hall.servers.urls), "names.txt": str(names)}, count()

    async def succeeds(words):
        words = [actual.get(word, word) for word in words]
        with suppress(ValueError):
            at = words.index("--out") + 1
            words[at] = str(tmp_path / f"{next(tries)}-{words[at]}")
        status = await asyncio.to_thread(main, words)
        if state := STATES.get(words[1]):  # an order stands even if a busy machine is too slow to confirm it
            return (await hall.client.request("GET", *hall.meeting))["state"] == state
        return status == 0

    async def story():
        async with hall.running(), hall.proxy() as url:
            monkeypatch.setattr("micmesh.commands.connecting.DEFAULT_URL", url)
            hall.client = Client(url, SECRET)
            for words in script:
                await eventually(lambda words=words: succeeds(words))
                if words[1] == "open":
                    await hall.wait(8)
                    await hall.say("701", "702", "703")
                    await eventually(lambda: not hall.room.requests)
                elif words[1] == "close":
                    actual["9f2c0b6d"] = (await hall.client.request("GET", *hall.meeting))["id"]
                    actual["LINE"] = (await hall.transcript(hall.client))[0]["id"]
            await eventually(lambda: succeeds(["meeting", "transcript", "aspen"]))

    asyncio.run(story())
    assert "Ada Byron\tWe thank Siobhán." in capsys.readouterr().out
    assert any(tmp_path.glob("*-board.zip")) and any(tmp_path.glob("*-keynote/Opening keynote/Mix.wav"))
