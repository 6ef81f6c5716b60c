"""A venue that version 0.3.1 stored opens whole. `make.py` says what is in it."""

import asyncio
import inspect
import io
import json
import re
import shutil
import tarfile
import tempfile
import time
import zipfile
import zlib
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

import pytest

from micmesh import durable
from micmesh.archive.nats_replica import NatsReplica
from micmesh.devices.ledger_file import LedgerFile
from micmesh.upgrade.rooms import Upgrade
from tests.archive.servers import rereading
from tests.stored.moving import move_everything
from tests.stored.sound import BEN
from tests.stored.venue import ASPEN, BIRCH, CEDAR, GATEWAYS, MEETINGS, NODES, REVOKED, Venue, facts_in, lasting, until

STORED = Path(__file__).with_name("0.3.1")

_DAY_S = 86_400
_EDGE_S = 0.3


def upgrade(venue):
    """All that the changelog asks of a venue. The archive's servers run, and nothing else does."""
    done = venue.command("upgrade", "--state", venue.folder / "proxy", "--archive", venue.archive)
    assert not done.returncode, done.stderr


class Killed(BaseException):
    pass


def upgrade_that_is_killed_after_each_write(venue):
    """Each run ends just after the first write that no earlier run had made."""
    made = set()

    def note(*write):
        if write not in made:
            made.add(write)
            raise Killed

    def killing(owner, name, which):
        write = getattr(owner, name)

        def plain(*arguments, **more):
            write(*arguments, **more)
            note(name, *which(*arguments))

        async def awaited(*arguments):
            answer = await write(*arguments)
            note(name, *which(*arguments))
            return answer

        return patch.object(owner, name, awaited if inspect.iscoroutinefunction(write) else plain)

    secrets = (venue._environment[it] for it in ("MICMESH_ARCHIVE_TOKEN", "MICMESH_TOKEN"))
    run = partial(Upgrade(venue.folder / "proxy", venue.archive.split(","), *secrets).run, (), lambda _: None)
    with (
        killing(NatsReplica, "put_orders", lambda it, boot, document, *_: (it.name, it._room, document)),
        killing(NatsReplica, "put_note", lambda it, *_: (it.name, it._room)),
        killing(LedgerFile, "save_now", lambda it: [it._path]),
        killing(durable, "replace_file", lambda path, _: [path]),
        killing(Path, "unlink", lambda path: [path]),
    ):
        for _ in range(1000):
            with suppress(Killed):
                asyncio.run(run())
                break
    assert len(made) > 40
    upgrade(venue)


@pytest.mark.slow
@pytest.mark.whole_room
@pytest.mark.timeout(1200)
@pytest.mark.parametrize(
    ("journals", "upgrade"), [("kept", upgrade), ("lost", upgrade), ("kept", upgrade_that_is_killed_after_each_write)]
)
def test_a_stored_venue_opens_whole(journals, upgrade, tmp_path):
    """Without the gateways' journals, only the keepers have the unsaved frames."""
    with tarfile.open(STORED / "venue.tar.xz") as packed:
        packed.extractall(folder := tmp_path / "venue")
    for journal in folder.glob("*/*.journal") if journals == "lost" else ():
        shutil.rmtree(journal)
    with Venue(folder, tmp_path / "logs") as venue:
        venue.start_the_archive()
        upgrade(venue)
        assert not (failures := Inspection(venue).failures()), "\n".join(failures)


class Inspection:
    """It goes on after a failure, so that one run shows all that is wrong."""

    def __init__(self, venue):
        self._venue, self._failures = venue, []
        self._manifest = json.loads((STORED / "manifest.json").read_text("utf-8"))
        kinds, self._meetings = self._manifest["frames"], self._manifest["meetings"]
        self._erased, self._withheld = kinds["erased"], kinds["withheld"]
        self._archived = kinds["saved"] | kinds["withheld"]
        self._kept = self._archived | kinds["unsaved"]
        self._overdue = _of(self._meetings["overdue"], self._kept)

    def failures(self):
        venue = self._venue
        self._judge("the archive alone", venue.archived(), self._archived)
        self._compare("the lab's copy", venue.archived(CEDAR, "run"), self._manifest[CEDAR])
        self._check_the_room_with_no_proxy()
        for name in GATEWAYS[ASPEN]:
            venue.start_a_gateway(ASPEN, name)
        venue.start_the_proxy()
        venue.start_the_nodes(ASPEN)
        until("the nodes", lambda: {*venue.living_nodes(), REVOKED} >= {*NODES[ASPEN]})
        with suppress(TimeoutError):
            until("the unsaved frames", lambda: venue.archived().keys() >= self._kept.keys(), 60)
        self._judge("the archive", venue.archived(), self._kept)
        self._check_the_history()
        self._check_the_tokens()
        self._check_the_meetings()
        self._check_the_disks()
        self._hold_a_new_meeting()
        self._expect_equal("the roster", venue.roster(), self._manifest["roster"])
        self._expect_none("a revoked node is heard", {REVOKED} & {*venue.living_nodes()})
        stop = self._manifest["made_at"] + 60
        self._judge("the archive, at the end,", venue.archived(stop=stop), self._kept)
        move_everything(venue)
        self._judge("the store", venue.archived(stop=stop), self._kept)
        return self._failures

    def _check_the_room_with_no_proxy(self):
        venue, stored, (gateway,) = self._venue, self._manifest[BIRCH], GATEWAYS[BIRCH]
        venue.start_a_gateway(BIRCH, gateway)
        venue.start_the_nodes(BIRCH)
        where = {"token": venue.secrets_of(BIRCH)["MICMESH_TOKEN"], "at": gateway}
        roster = until("the gateway with no proxy", lambda: venue.roster(BIRCH, **where))
        self._expect_equal("the roster of the room with no proxy", roster, stored["roster"])
        history = self._history(stored["frames"], room=BIRCH, **where)
        self._compare("the history of the room with no proxy", history, stored["frames"])
        self._compare("the archive of the room with no proxy", venue.archived(BIRCH), stored["frames"])
        venue.kill(gateway, *NODES[BIRCH])

    def _check_the_history(self):
        served = {key: it for key, it in self._kept.items() if key not in self._withheld | self._overdue}
        self._judge("the history", history := self._history(served), served)
        self._expect_none("the history has sound that is in doubt", history.keys() & self._withheld)
        if self._is_overdue:
            self._expect_none("the history has sound that has expired by the date", history.keys() & self._overdue)

    def _check_the_tokens(self):
        is_current = time.time() < self._manifest["made_at"] + 365 * _DAY_S
        for name, it in self._manifest["tokens"].items():
            if is_current or name != "good":
                status, _ = self._venue.call("GET", "meetings", token=it["token"])
                self._expect_equal(f"the answer to the token {name!r}", status, 200 if name == "good" else 401)
        if is_current:
            listed = [it["jti"] for it in self._venue.ask("GET", "tokens")["tokens"]]
            self._expect_equal("the list of tokens", listed, [self._manifest["tokens"]["good"]["id"]])

    def _check_the_meetings(self):
        venue = self._venue
        found = [it["id"] for it in venue.ask("GET", "meetings?q=ada+board")["meetings"]]
        self._expect_equal("a search by name", found, [self._meetings["erasure"]["id"]])
        for it in self._manifest["gone"]:
            self._expect_equal(f"the answer for {it['title']!r}", venue.call("GET", it["path"])[0], 404)
        for what, stored in self._meetings.items():
            found = lasting(venue.ask("GET", f"{MEETINGS}/{stored['id']}"))
            known = {stream for it in stored["talkers"].values() for stream in it["streams"]}
            for talker in found["talkers"].values():  # a stream whose end was not saved gets a successor
                talker["streams"] = [it for it in talker["streams"] if it in known]
            if what == "overdue":  # the alarm waits a while
                found["is_in_doubt"] = False
            if what == "open" and time.time() > stored["opened_at"] + 365 * _DAY_S:  # its hours are over
                found |= {"state": "muted", "closed_at": None} if found["state"] == "closed" else {}
            if found["retention_days"] == pytest.approx(stored["retention_days"], abs=1e-11):  # it is kept in seconds
                found["retention_days"] = stored["retention_days"]
            self._expect_equal(f"the meeting {stored['title']!r}", found, stored)
            self._check_the_export(stored, is_withheld=what == "doubt" or (what == "overdue" and self._is_overdue))

    def _check_the_export(self, meeting, *, is_withheld):
        what = f"the export of {meeting['title']!r}"
        status, body = self._venue.call("GET", f"{MEETINGS}/{meeting['id']}/export?gate=off")
        self._expect_equal(f"the status of {what}", status, 409 if is_withheld else 200)
        if status != 200:
            return
        with tempfile.TemporaryDirectory() as scratch:
            zipfile.ZipFile(io.BytesIO(body)).extractall(scratch)
            export = Path(scratch, f"meeting-{meeting['id']}")
            frames, summary = facts_in(export), json.loads((export / "export.json").read_text("utf-8"))
        self._judge(what, frames, own := _of(meeting, self._kept))
        self._expect_none(f"{what} has another meeting's frames", frames.keys() & (self._kept.keys() - own.keys()))
        self._expect_none(
            f"{what} is not whole", [summary["missing"]] * bool(meeting["closed_at"] and not summary["whole"])
        )
        named = (it for it in meeting["talkers"].values() if it["name"])
        names = {
            one: it["name"].replace(" ", "_") for it in named for one in it["streams"] if one in summary["speakers"]
        }
        self._expect_equal(f"the names in {what}", {it: summary["speakers"][it] for it in names}, names)

    def _check_the_disks(self):
        venue = self._venue
        done = venue.command("archive", "verify", venue.archive, ASPEN)
        self._expect_none("`archive verify` fails", [done.stdout, done.stderr] * bool(done.returncode))
        disks, needles = _contents(venue.folder), self._manifest["needles"]
        found = {key for key, it in needles.items() if bytes.fromhex(it) in disks}
        self._expect_none("a search of the disks misses saved sound", (needles.keys() & self._archived) - found)
        self._expect_none("erased sound is on a disk", found & self._erased.keys())
        words = "Benedict Erasmus", *(it["title"] for it in self._manifest["gone"])
        self._expect_none("erased words are on a disk", [it for it in words if it.encode() in disks])

    def _hold_a_new_meeting(self):
        """The one that was left muted hears nothing until then."""
        venue, listener = self._venue, self._venue.listen(from_start=False)
        muted = venue.speak(BEN, 4)
        self._expect_none("the muted room listens", _within(listener.facts, muted))
        venue.call("POST", f"{MEETINGS}/{self._meetings['open']['id']}/close")
        meeting = venue.ask("POST", MEETINGS, {"title": "After the upgrade", "retention_days": 1})

        def is_heard():
            spoke = venue.speak(BEN, 5)
            return _within(listener.facts, spoke).keys() & listener.saved

        until("a new meeting to be saved, under its true date", is_heard)
        venue.ask("POST", f"{MEETINGS}/{meeting['id']}/close")
        self._expect_none("the muted room was saved", _within(venue.archived(start=muted[0] - 1), muted))

    @property
    def _is_overdue(self):
        meeting = self._meetings["overdue"]
        return time.time() > meeting["closed_at"] + meeting["retention_days"] * _DAY_S

    def _history(self, awaited, **where):
        listener = self._venue.listen(from_start=True, **where)
        with suppress(TimeoutError):
            until("the history", lambda: listener.frames.keys() >= awaited.keys(), 40)
        return listener.facts

    def _judge(self, where, found, wanted):
        self._compare(where, found, wanted)
        self._expect_none(f"{where} has erased frames", found.keys() & self._erased)
        for name, span in self._manifest["silences"].items():
            self._expect_none(f"{where} has new frames of the {name}", _within(found, span).keys() - self._kept.keys())

    def _compare(self, where, found, wanted):
        def differs(key):
            return any(found[key].get(name, it) != it for name, it in wanted[key].items())

        self._expect_none(f"{where} lacks frames", wanted.keys() - found.keys())
        self._expect_none(f"{where} has changed frames", [key for key in wanted.keys() & found.keys() if differs(key)])

    def _expect_equal(self, what, found, wanted):
        self._failures += [f"{what} is {found}, and not {wanted}"] * (found != wanted)

    def _expect_none(self, what, wrong):
        self._failures += [f"{what}: {len(wrong)}, such as {sorted(wrong)[:5]}"] * bool(wrong)


def _within(frames, span, edge_s=_EDGE_S):
    return {key: it for key, it in frames.items() if span[0] + edge_s < it["captured_at"] < span[1] - edge_s}


def _of(meeting, frames):
    return _within(frames, (meeting["opened_at"], meeting["closed_at"] or float("inf")), 0)


@rereading
def _contents(folder):
    """Of every file, and of whatever in it zlib can unpack. It cannot see into the keepers' encrypted files."""
    pieces = []
    for file in (it for it in folder.rglob("*") if it.is_file() and it.name != "reserve"):
        with suppress(FileNotFoundError):
            pieces.append(content := file.read_bytes())
            for header in re.finditer(rb"\x78[\x01\x5e\x9c\xda]", content):
                with suppress(zlib.error):
                    pieces.append(zlib.decompressobj().decompress(memoryview(content)[header.start() :]))
    return b"".join(pieces)
