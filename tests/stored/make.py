"""Stores a small venue with version 0.3.1, as real processes, in about five minutes.

PYTHONPATH=. OLD_VENV/bin/python -m tests.stored.make tests/stored/0.3.1

It writes `venue.tar.xz`, with every machine's folder as a power cut left it, and `manifest.json`, with what its
clients were told. A set that is committed is never made again: it stands for what users have.
"""

import json
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from tests.stored.sound import ADA, BEN
from tests.stored.venue import (
    ASPEN,
    BIRCH,
    CEDAR,
    FLEET,
    GATEWAYS,
    MEETINGS,
    NODES,
    REVOKED,
    SERVERS,
    Venue,
    facts_of,
    lasting,
    until,
)

_FOR_EVER_DAYS, _MINUTE_DAYS = 36_500, 1 / 1440
_SCENARIO = f"""
seed = 7
duration_s = 5
room = [{{ name = "{CEDAR}", layout = "boardroom", size_m = [7, 5, 3], rt60_s = 0.3, nodes = 8 }}]
"""


class Maker:
    def __init__(self, venue):
        self.venue, self.ask, self.speak = venue, venue.ask, venue.speak
        self.manifest = {"made_by": venue.command("--version").stdout.strip(), "silences": {}}
        self.meetings = {}  # the paths of those that stay listed, by what each is there for
        self.erased, self.withheld = set(), set()
        self.heard = []  # the listeners of the room with the proxy

    def make(self, out):
        self.venue.start_the_archive()
        steps = [self.run_in_the_lab, self.run_a_room_with_no_proxy, self.set_up, self.hold_a_meeting_that_expires]
        steps += [self.mute_name_and_erase, self.merge_and_take_over, self.delete_a_meeting, self.leave_a_doubt]
        steps += [self.lose_a_spare_proxy, self.leave_a_meeting_to_expire, self.lose_the_archive]
        for step in steps:
            print(step.__name__, flush=True)
            step()
        self.manifest["roster"] = self.venue.roster()
        self.manifest["meetings"] = {what: lasting(self.ask("GET", it)) for what, it in self.meetings.items()}
        self.manifest["made_at"] = time.time()
        self.venue.kill(*self.venue.processes)
        pack(self.venue.folder, out / "venue.tar.xz")
        self.sort_the_frames()
        (out / "manifest.json").write_text(json.dumps(self.manifest, ensure_ascii=False) + "\n", "utf-8")

    def run_in_the_lab(self):
        with tempfile.TemporaryDirectory() as scratch:
            (scenario := Path(scratch, "short.toml")).write_text(_SCENARIO)
            self.venue.command("run", scenario, "--virtual", "--out", f"{scratch}/run").check_returncode()
            shutil.copytree(f"{scratch}/run/archive", self.venue.folder / "run/archive")
        self.manifest[CEDAR] = self.venue.archived(CEDAR, "run")

    def run_a_room_with_no_proxy(self):
        venue = self.venue
        listener, where = self._listen_with_no_meeting(BIRCH)
        venue.command("archive", "retain", venue.archive, BIRCH, "--days", _FOR_EVER_DAYS).check_returncode()
        self.manifest[BIRCH] = {"frames": listener.facts, "roster": venue.roster(BIRCH, **where)}
        venue.kill(*GATEWAYS[BIRCH], *NODES[BIRCH])

    def set_up(self):
        """The room has sound from before its first meeting, a standby, and three tokens."""
        venue, (leader, standby) = self.venue, GATEWAYS[ASPEN]
        self.heard.append(self._listen_with_no_meeting(ASPEN)[0])
        (venue.folder / standby).mkdir()
        shutil.copy(venue.folder / leader / f"{ASPEN}.key", venue.folder / standby)
        venue.start_a_gateway(ASPEN, standby)
        venue.start_the_proxy()

        def grant(who, role, **by):
            return self.ask("POST", "tokens", {"who": who, "role": role, "room": "*", "days": 366}, **by)

        tokens = {"good": grant("Archivist", "archive"), "revoked": grant("Former owner", "owner")}
        tokens["made by the revoked one"] = grant("Their guest", "archive", token=tokens["revoked"]["token"])
        self.ask("DELETE", f"tokens/{tokens['revoked']['id']}")
        self.manifest["tokens"] = {name: {"id": it["id"], "token": it["token"]} for name, it in tokens.items()}
        self.heard.append(venue.listen(from_start=False))

    def hold_a_meeting_that_expires(self):
        meeting = self._open("Expired already", _MINUTE_DAYS / 4)
        spoke = self.speak(ADA, 4)
        self._close(meeting)
        before = self.venue.archived().keys()
        until("the expiry", lambda: self.venue.call("GET", meeting)[0] == 404)
        until("its erasure", lambda: not self._within(self.venue.archived(), spoke))
        self.erased |= before - self.venue.archived().keys()
        self.manifest["gone"] = [{"path": meeting, "title": "Expired already"}]
        self.manifest["silences"]["expired meeting"] = spoke

    def mute_name_and_erase(self):
        meeting = self.meetings["erasure"] = self._open("Board, January")
        adas, bens = self.speak(ADA, 4, 2), self.speak(BEN, 5, 2)
        self._mute(meeting)
        self.manifest["silences"] |= {"mute": self.speak(ADA, 2, 0.5), "erased talker's turn": bens}
        self.ask("POST", f"{meeting}/unmute")
        time.sleep(1)
        self.speak(ADA, 3)
        ada, ben = self._talkers_in(meeting, adas, bens)
        self.ask("PATCH", f"{meeting}/talkers/{ada}", {"name": "Ada Brontë", "channel": 7})
        self.ask("PATCH", f"{meeting}/talkers/{ben}", {"name": "Benedict Erasmus"})
        self._close(meeting)
        streams = ",".join(self.ask("GET", meeting)["talkers"][ben]["streams"])
        self._erase(meeting, f"{meeting}/talkers/{ben}?streams={streams}")

    def merge_and_take_over(self):
        """Also with a retention of its own, and a node that is revoked, which changes the room's key."""
        meeting = self.meetings["merge"] = self._open("Panel: café société", 20_000.5)
        one, other = self._talkers_in(meeting, self.speak(ADA, 3, 1), self.speak(BEN, 4, 0))
        self.venue.kill(leader := GATEWAYS[ASPEN][0])
        self.speak(BEN, 4)
        self.venue.start_a_gateway(ASPEN, leader)
        self.ask("PATCH", f"{meeting}/talkers/{one}", {"name": "Chair"})
        self.ask("PATCH", f"{meeting}/talkers/{other}", {"same_as": int(one)})
        self._close(meeting)
        node = next(it for it in self.ask("GET", FLEET)["members"] if it["name"] == REVOKED)
        self.ask("DELETE", f"{FLEET}/{node['fingerprint']}")
        time.sleep(5)

    def delete_a_meeting(self):
        meeting = self._open("Deleted on request")
        self.manifest["silences"]["deleted meeting"] = self.speak(BEN, 4)
        self._close(meeting)
        self._erase(meeting, meeting)
        self.manifest["gone"].append({"path": meeting, "title": "Deleted on request"})

    def leave_a_doubt(self):
        """A talker is erased after `archive delete` has taken their stream, which alone showed when they spoke."""
        venue, meeting = self.venue, self._open("In doubt")
        _, ben = self._talkers_in(meeting, self.speak(ADA, 3, 0.5), self.speak(BEN, 4, 0.5))
        self.speak(ADA, 1)
        self._close(meeting)
        before, streams = venue.archived().keys(), self.ask("GET", meeting)["talkers"][ben]["streams"]
        words = [word for it in streams for word in ("--stream", it)]
        venue.command("archive", "delete", venue.archive, ASPEN, *words, "--yes").check_returncode()
        venue.call("DELETE", f"{meeting}/talkers/{ben}?streams={','.join(streams)}")
        until("the doubt", lambda: (it := self.ask("GET", meeting))["doubts"] and not it["erasing"])
        self.erased |= before - venue.archived().keys()
        self.meetings["doubt"] = meeting

    def lose_a_spare_proxy(self):
        """So the stored folder lacks one meeting, of which only the archive knows."""
        self.venue.kill("proxy")
        with tempfile.TemporaryDirectory() as spare:
            self.venue.start_the_proxy(spare)
            meeting = self._open("Held by a spare proxy")
            self.speak(ADA, 4)
            self._close(meeting)
            self.venue.kill("proxy")
        self.venue.start_the_proxy()
        time.sleep(5)

    def leave_a_meeting_to_expire(self):
        """Its retention passes by the date while the venue is stored, but nobody counts that time."""
        meeting = self.meetings["overdue"] = self._open("Kept for a quarter of an hour", 15 * _MINUTE_DAYS)
        self.speak(BEN, 4)
        self._close(meeting)

    def lose_the_archive(self):
        """It dies in one meeting, and the next is left open and muted."""
        history, archived = self.venue.listen(from_start=True), self.venue.archived()
        until("the history", lambda: max(archived, key=lambda it: archived[it]["captured_at"]) in history.frames)
        time.sleep(3)
        self.withheld = archived.keys() - history.frames.keys()
        meeting = self.meetings["unsaved"] = self._open("The archive dies")
        self.speak(ADA, 4, 0)
        self._await_saving()
        self.venue.kill(*SERVERS)
        self.speak(ADA, 2, 0.5)
        self.ask("POST", f"{meeting}/close")
        meeting = self.meetings["open"] = self._open("Left open and muted", hours=24 * 366)
        self.speak(BEN, 4, 0.5)
        self._mute(meeting)
        self.manifest["silences"]["last mute"] = self.speak(ADA, 2, 3)  # and the keepers sync

    def sort_the_frames(self):
        self.venue.start_the_archive()  # alone, to see what it has
        archived, frames = self.venue.archived(), {key: it for one in self.heard for key, it in one.frames.items()}
        kinds = self.manifest["frames"] = {kind: {} for kind in ("saved", "withheld", "unsaved", "erased")}
        for key in sorted(frames.keys() | archived.keys()):
            kind = "erased" if key in self.erased else "unsaved"
            kind = kind if key not in archived else "withheld" if key in self.withheld else "saved"
            kinds[kind][key] = facts_of(frames[key]) if key in frames else archived[key]
        needles = {key: it.audio[200:232] for key, it in frames.items()}  # of its sound, to look for on the disks
        self.manifest["needles"] = {key: it.hex() for key, it in needles.items() if len(set(it)) > 12}
        print({kind: len(it) for kind, it in kinds.items()})
        assert all(kinds.values()), "a kind is missing"
        assert not any(it.saved & kinds["unsaved"].keys() for it in self.heard), "a saved frame is lost"

    def _listen_with_no_meeting(self, room):
        """The gateway is given its orders directly, so that no meeting has this sound. Only 0.3.1 need take them."""
        venue, path = self.venue, f"rooms/{room}"
        where = {"token": venue.secrets_of(room)["MICMESH_TOKEN"], "at": GATEWAYS[room][0]}
        venue.start_a_gateway(room, GATEWAYS[room][0])
        venue.start_the_nodes(room)

        def waiting():
            nodes = self.ask("GET", f"{path}/fleet", **where)["waiting"]
            return len(nodes) == len(NODES[room]) and [{key: it[key] for key in ("name", "public_key")} for it in nodes]

        self.ask("POST", f"{path}/fleet", {"nodes": until("new nodes", waiting)}, **where)
        until("the nodes", lambda: venue.living_nodes(room, **where) == NODES[room])
        listener = venue.listen(room, **where, from_start=False)
        time.sleep(8)
        order = {"revision": 1, "start": time.time(), "opened_at": time.time()}
        for _ in range(3):
            self.ask("PUT", f"{path}/listening", order, **where)
            time.sleep(1)
        self.speak(ADA, 4)
        self.ask("PUT", f"{path}/listening", order | {"revision": 2, "stop": time.time()}, **where)
        time.sleep(2)
        until("saving", lambda: listener.frames and listener.saved >= listener.frames.keys())
        return listener, where

    def _open(self, title, retention_days=_FOR_EVER_DAYS, **more):
        body = {"title": title, "retention_days": retention_days, **more}
        meeting = until("a meeting", lambda: self.ask("POST", MEETINGS, body))
        time.sleep(2)
        return f"{MEETINGS}/{meeting['id']}"

    def _mute(self, meeting):
        self.ask("POST", f"{meeting}/mute")
        until("the mute", lambda: self.ask("GET", meeting)["confirmed"])
        time.sleep(0.5)

    def _close(self, meeting):
        self.ask("POST", f"{meeting}/close")
        time.sleep(2)
        self._await_saving()

    def _await_saving(self):
        lately = {*self._within(self.heard[-1].facts, (time.time() - 15, time.time()))}
        until("saving", lambda: self.heard[-1].saved >= lately)

    def _erase(self, meeting, path):
        before = self.venue.archived().keys()
        self.ask("DELETE", path)
        until("the erasure", lambda: not self.venue.call("GET", meeting)[1].get("erasing"))
        self.erased |= before - self.venue.archived().keys()

    def _within(self, frames, span):
        return [key for key, it in frames.items() if span[0] <= it["captured_at"] <= span[1]]

    def _talkers_in(self, meeting, *spans):
        """The number of whoever was loudest in each."""
        talkers, frames = self.ask("GET", meeting)["talkers"], self.heard[-1].frames.values()

        def loudest(span):
            def energy(number):
                own = (it for it in frames if it.stream in talkers[number]["streams"])
                return sum(float(it.waveform @ it.waveform) for it in own if span[0] <= it.captured_at <= span[1])

            return max(talkers, key=energy)

        numbers = [loudest(it) for it in spans]
        assert len(set(numbers)) == len(spans), "two talkers were taken for one; run it again"
        return numbers


def pack(folder, file):
    """Without the reserves of disk, which are made again, or the name of the folder that it ran in."""
    for settings in folder.glob("archive-*/server.conf"):
        settings.write_text(settings.read_text().replace(str(folder.resolve()), "."))
    with tarfile.open(file, "w:xz", preset=9) as packed:
        packed.add(folder, ".", filter=lambda it: None if it.name.endswith("/reserve") else it)


if __name__ == "__main__":
    (out := Path(sys.argv[1]).resolve()).mkdir(parents=True, exist_ok=True)
    logs = Path(tempfile.mkdtemp(prefix="stored-logs-"))
    print(f"The logs are in {logs}.")
    with tempfile.TemporaryDirectory() as folder, Venue(Path(folder), logs) as venue:
        Maker(venue).make(out)
