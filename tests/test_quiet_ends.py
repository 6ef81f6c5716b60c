"""A reader that has had enough, and a request that is given up, are no errors."""

import logging
import os
import subprocess
import sys

import pytest

from micmesh.common import log_as_json


def report(error):
    try:
        raise error
    except RuntimeError:
        logging.getLogger("asyncio").exception("Fatal error on SSL protocol\nprotocol: <uvloop.loop.SSLProtocol>")


def test_tls_that_reads_on_after_its_request_was_given_up_is_not_logged(capsys):
    log_as_json()
    report(RuntimeError("unable to perform operation on <TCPTransport closed=True>; the handler is closed"))
    assert not capsys.readouterr().err
    report(RuntimeError("something else"))
    assert "something else" in capsys.readouterr().err


@pytest.mark.parametrize("is_buffered", [True, False])
def test_a_command_whose_reader_has_gone_ends_quietly(is_buffered):
    reading, writing = os.pipe()
    os.close(reading)
    command = [sys.executable, *([] if is_buffered else ["-u"]), "-m", "micmesh", "token", "gateway", "aspen"]
    secrets = dict.fromkeys(("MICMESH_TOKEN", "MICMESH_ARCHIVE_TOKEN"), "twenty-or-more-random-characters")
    ended = subprocess.run(command, stdout=writing, stderr=subprocess.PIPE, env=os.environ | secrets, check=False)
    os.close(writing)
    assert (ended.returncode, ended.stderr) == (141, b"")
