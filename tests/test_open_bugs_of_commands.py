"""Open bugs of commands and their manual. Each has a page in journal/bugs."""

import argparse
import re
import shlex
import time

import jwt
import pytest

from micmesh.commands import host
from micmesh.commands.cli import main
from tests.documents import ROOT
from tests.open_bugs import BugError, demand


@pytest.mark.xfail(strict=True, raises=BugError, reason="US4: an owner's token lasts 12 hours, and no link outlives it")
def test_the_manuals_owner_can_give_a_link_for_30_days(monkeypatch, capsys) -> None:
    monkeypatch.setenv("MICMESH_TOKEN", "a secret that is long enough for a venue")
    command = re.search(r"`micmesh (token owner [^`]*)`", (ROOT / "docs/manual/venue.md").read_text())[1]
    assert main(shlex.split(command)) == 0
    claims = jwt.decode(capsys.readouterr().out.strip(), options={"verify_signature": False})
    demand(claims["exp"] > time.time() + 30 * 86_400)


@pytest.mark.xfail(strict=True, raises=BugError, reason="WD30: a host does not pass that option on")
def test_a_host_takes_the_caution_that_the_known_issues_advise() -> None:
    host.add_arguments(parser := argparse.ArgumentParser())
    demand("--caution" in parser.format_help())
