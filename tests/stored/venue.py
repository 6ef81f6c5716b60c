"""A venue in one folder, on loopback. It uses only the public commands, the HTTP API and `micmesh.client`.

So the same code runs the version that stores a venue, and each later one that opens it.
"""

import asyncio
import hashlib
import json
import multiprocessing
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections import defaultdict
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import soundfile

from micmesh.client import Client
from micmesh.devices.keys import read_identity
from micmesh.events import Frame, Saved
from micmesh.protocol.security.identity import fingerprint
from tests.orphans import await_the_end_of, children_of
from tests.ports import reserved_port, reserved_radio_port
from tests.stored import sound

ASPEN, BIRCH, CEDAR = "aspen", "birch", "cedar"  # under the proxy; with no proxy; a lab run's copy
SECRET, ARCHIVE_SECRET = "only-for-tests-7Qm2vX9kLp4Rz8Tn", "only-for-tests-archive-3Hd8sW1c"
MEETINGS, FLEET = f"rooms/{ASPEN}/meetings", f"rooms/{ASPEN}/fleet"
GATEWAYS = {ASPEN: ("aspen-gateway", "aspen-standby"), BIRCH: ("birch-gateway",)}
NODES = {ASPEN: [f"aspen-{it}" for it in range(5)], BIRCH: [f"birch-{it}" for it in range(3)]}
REVOKED = NODES[ASPEN][-1]
SERVERS = "archive-0", "archive-1", "archive-2"


def until(what, test, within_s=90):
    """The first true result. An OSError counts as not yet."""
    deadline_s, problem = time.monotonic() + within_s, ""
    while time.monotonic() < deadline_s:
        try:
            if result := test():
                return result
        except OSError as error:
            problem = error
        time.sleep(0.3)
    raise TimeoutError(f"waited {within_s} s for {what} {problem}")


def _hashed(pcm):
    return hashlib.sha256(pcm).hexdigest()[:16]


def facts_of(frame):
    """What must never change."""
    return {"digest": frame.digest, "captured_at": frame.captured_at, "pcm": _hashed(frame.pcm)}


def facts_in(export):
    """The same by "STREAM:SEQ", from an ungated export's folder. A frame that was trimmed to fit has no `pcm`."""
    frames, tracks = {}, {}
    for line in (export / "provenance.jsonl").read_text().splitlines():
        label = json.loads(line)
        if (stream := label["stream"]) not in tracks:
            tracks[stream] = soundfile.read(export / f"{stream}.flac", dtype="int16")[0]
        facts = frames[f"{stream}:{label['seq']}"] = {key: label[key] for key in ("digest", "captured_at")}
        if (first := label["first_sample"]) is not None and not label.get("trimmed"):
            facts["pcm"] = _hashed(tracks[stream][first : first + label["samples"]].tobytes())
    return frames


def lasting(meeting):
    """The part of a meeting that a restart leaves as it is."""
    own = "name", "channel", "streams", "erased_at"
    talkers = {number: {key: it.get(key) for key in own} for number, it in meeting["talkers"].items()}
    keys = "id", "room", "title", "state", "opened_at", "closed_at", "retention_days"
    return {key: meeting[key] for key in keys} | {"talkers": talkers, "is_in_doubt": bool(meeting["doubt"])}


class Venue(ExitStack):
    def __init__(self, folder, logs):
        super().__init__()
        self.folder, self.logs, self.processes = folder, logs, {}
        self.ports = defaultdict(reserved_port)  # by process
        self._radio_ports = defaultdict(reserved_radio_port)  # by room
        self.archive = ",".join(f"nats://127.0.0.1:{self.ports[it]}" for it in SERVERS)
        self._talker = multiprocessing.get_context("fork").Value("i", sound.NOBODY, lock=False)
        secrets = {"MICMESH_TOKEN": SECRET, "MICMESH_ARCHIVE_TOKEN": ARCHIVE_SECRET}
        self._environment = os.environ | secrets | {"PYTHONPATH": str(Path(__file__).parents[2])}
        logs.mkdir(parents=True, exist_ok=True)
        self.callback(lambda: self.kill(*self.processes))

    def command(self, *words):
        line = [sys.executable, "-m", "micmesh", *map(str, words)]
        return subprocess.run(line, env=self._environment, capture_output=True, text=True, cwd=self.folder)

    def change_secrets(self, **secrets):
        """For the processes that start from now on."""
        self._environment |= secrets

    def kill(self, *names):
        for process in [self.processes.pop(name) for name in names]:
            children = children_of(process)
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            await_the_end_of(children)
            process.stdin.close()

    def start_the_archive(self, *options):
        """Those of its servers that do not run."""
        servers, rooms = self.archive.replace("nats://", ""), f"{ASPEN},{BIRCH}"
        for index, name in enumerate(SERVERS):
            if name not in self.processes:
                words = "--servers", servers, "--rooms", rooms, "--disk", ".", *options
                self._launch(name, "archive-server", index, *words)
        for name in SERVERS:
            until(name, lambda name=name: not socket.create_connection(("127.0.0.1", self.ports[name])).close())

    def start_a_gateway(self, room, name):
        (self.folder / name).mkdir(exist_ok=True)
        words = ["gateway", room, "--archive", self.archive, "--key", f"{name}/{room}.key", "--port", self.ports[name]]
        words += [*self._radio(room), *["--standby"] * (len(GATEWAYS[room]) > 1)]
        self._launch(name, *words, secrets=self.secrets_of(room))

    def start_the_proxy(self, state="proxy"):
        room = f"{ASPEN}={','.join(map(self.url, GATEWAYS[ASPEN]))}"
        ports = "--port", self.ports["proxy"], "--attendee-port", self.ports["attendees"]
        recogniser = "--recogniser", "tests.stories.recogniser:Counter"
        self._launch("proxy", "door", room, "--state", state, "--archive", self.archive, *ports, *recogniser)
        until("the proxy to reach a gateway", lambda: self.ask("GET", FLEET))

    def start_the_nodes(self, room):
        images, key = sound.voices(), self.folder / GATEWAYS[room][0] / f"{room}.key"
        until("the gateway's key", key.exists)
        trust = "--trust", fingerprint(read_identity(key).public_key)
        for name in NODES[room]:
            self._launch(name, "node", name, "--stdin", "--disk", name, *self._radio(room), *trust)
        pipes = [self.processes[name].stdin.fileno() for name in NODES[room]]
        player = multiprocessing.get_context("fork").Process(target=sound.play, args=(images, pipes, self._talker))
        player.start()
        self.callback(player.join)
        self.callback(player.kill)

    def start_the_room(self, gateway):
        """With the proxy, and with its nodes, which are approved if they are new."""

        def have_joined():
            fleet = self.ask("GET", FLEET)
            if waiting := [{key: it[key] for key in ("name", "public_key")} for it in fleet["waiting"]]:
                self.ask("POST", FLEET, {"nodes": waiting})
            return self.living_nodes() == NODES[ASPEN]

        self.start_a_gateway(ASPEN, gateway)
        self.start_the_proxy()
        self.start_the_nodes(ASPEN)
        until("the nodes", have_joined)
        time.sleep(8)

    def close_a_meeting(self, path):
        """Returns once its sound is saved."""
        self.ask("POST", f"{path}/close")
        until("saving", lambda: not ((it := self.ask("GET", f"rooms/{ASPEN}/status"))["streams"] or it["unsaved_s"]))
        time.sleep(2)

    def transcript(self, path):
        return until(
            "a whole transcript", lambda: (it := self.ask("GET", f"{path}/transcript?details"))["whole"] and it
        )

    def correct(self, path):
        """Changes a meeting's first line, and takes out its second."""
        first, second, *_ = self.transcript(path)["details"]
        self.ask("PATCH", f"{path}/transcript/{first['id']}", {"text": "We thank Siobhán."})
        self.ask("PATCH", f"{path}/transcript/{second['id']}", {"text": ""})

    def speak(self, talker, seconds, then_s=1.0):
        """Returns from when to when."""
        began_at, self._talker.value = time.time(), talker
        time.sleep(seconds)
        self._talker.value = sound.NOBODY
        time.sleep(then_s)
        return [began_at, began_at + seconds]

    def secrets_of(self, room):
        """The environment of its gateways."""
        return dict(line.split("=", 1) for line in self.command("token", "gateway", room).stdout.split())

    def url(self, name):
        return f"http://127.0.0.1:{self.ports[name]}"

    def call(self, method, path, body=None, token=None, at="proxy", key=None):
        """The status, and the answer, which is parsed if it is JSON."""
        data = None if body is None else json.dumps(body).encode()
        token = self._environment["MICMESH_TOKEN"] if token is None else token
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        headers |= {"Idempotency-Key": key} if key else {}
        request = Request(f"{self.url(at)}/v1/{path}", data, headers, method=method)
        try:
            answer = build_opener(ProxyHandler({})).open(request, timeout=120)
        except HTTPError as refusal:
            answer = refusal
        with answer:
            content = answer.read()
            return answer.status, json.loads(content) if "json" in answer.headers.get("Content-Type", "") else content

    def ask(self, method, path, *more, **named):
        """Raises OSError if it is refused. As `tests.patience.PatientClient`, it first waits for a silent server."""
        give_up_at_s, key = time.monotonic() + 30, uuid.uuid4().hex
        while True:
            status, answer = self.call(method, path, *more, key=key, **named)
            is_passing = status == 503 and re.search("does not answer|try again", str(answer))
            if not is_passing or time.monotonic() > give_up_at_s:
                break
            time.sleep(0.3)
        if status >= 300:
            raise OSError(f"{method} {path}: {status} {answer}")
        return answer

    def roster(self, room=ASPEN, **where):
        fleet, keys = self.ask("GET", f"rooms/{room}/fleet", **where), ("node", "name", "public_key", "revoked")
        members = [{key: it.get(key) for key in keys} for it in fleet["members"]]
        return {"gateway": fleet["fingerprint"], "members": sorted(members, key=lambda it: it["name"])}

    def living_nodes(self, room=ASPEN, **where):
        return sorted(it["name"] for it in self.ask("GET", f"rooms/{room}/fleet", **where)["members"] if it["alive"])

    def archived(self, room=ASPEN, source=None, **span):
        """All that the archive's own token gets. An export checks each frame against its digest.

        Its files run on through any silence. So once there is new sound, give a `start` or a `stop`, as a Unix time.
        """
        options = ["--ungated", "--streams-only"]
        options += (f"--{end}={datetime.fromtimestamp(at, UTC).isoformat()}" for end, at in span.items())
        with tempfile.TemporaryDirectory() as scratch:
            out = Path(scratch, "all")
            done = self.command("archive", "export", source or self.archive, room, *options, "--out", out)
            if not out.exists():
                raise OSError(done.stderr)
            return facts_in(out)

    def listen(self, room=ASPEN, token=SECRET, at="proxy", *, from_start):
        return self.enter_context(Listener(Client(self.url(at), token).events(room, from_start=from_start)))

    def _radio(self, room):
        return "--interface", "lo", "--radio-port", self._radio_ports[room]

    def _launch(self, name, *words, secrets=()):
        line, environment = [sys.executable, "-m", "micmesh", *map(str, words)], self._environment | dict(secrets)
        with (self.logs / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                line,
                0,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=environment,
                cwd=self.folder,
                process_group=0,
            )


class Listener:
    """Notes every frame and `saved` that a client gets, by "STREAM:SEQ"."""

    def __init__(self, events):
        self._frames, self._saved = {}, set()
        self._loop = asyncio.new_event_loop()
        self._task = self._loop.create_task(self._listen(events))
        self._thread = threading.Thread(target=self._loop.run_until_complete, args=(self._task,))

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._task.cancel)
        self._thread.join()
        self._loop.close()

    @property
    def frames(self):
        return self._frames.copy()

    @property
    def saved(self):
        return self._saved.copy()

    @property
    def facts(self):
        return {key: facts_of(it) for key, it in self.frames.items()}

    async def _listen(self, events):
        with suppress(asyncio.CancelledError):
            async for event in events:
                if isinstance(event, Frame):
                    self._frames[f"{event.stream}:{event.seq}"] = event
                elif isinstance(event, Saved):
                    self._saved.add(f"{event.stream}:{event.seq}")
