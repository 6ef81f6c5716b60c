"""Replaces every program of a venue in turn during a meeting, by a build with the next version of the radio's protocol.

    sudo python -m benchmarks.rolling_upgrade --out runs/upgrade

That build is a copy of this one with a higher version, a further field in three messages, and a new kind of message.
The venue is that of tests/field, with two proxies. It prints the late frames of a client that reads both.
"""

import argparse
import asyncio
import shutil
import signal
from collections.abc import Mapping, Sequence
from pathlib import Path

import micmesh
from micmesh.client import Client
from micmesh.events import Frame, SameTalker
from micmesh.protocol.link import VERSION
from micmesh.protocol.timing import DEADLINE_S
from tests.field import judge
from tests.field.machines import address
from tests.field.site import ARCHIVE, ROOM, SECRET, Site, tell

_SECOND_PROXY = "n99"  # a name that `Machines` has an address for
_CLIENT = "two paths"
_TURN_S = 10.0
_NOVELTY = "    novelty: int = 5\n"
# Each is a file, a text that it has once, and what is put before that text.
_CHANGES = [
    ("protocol/link.py", f"{VERSION}\n_FIRST_TO_MIX", "1 + "),
    ("protocol/messages/audio.py", "\n    @property\n    def has_speech", _NOVELTY),
    ("protocol/messages/groups.py", "\n\nclass Sketches(", _NOVELTY),
    ("gateway/twin/words.py", "\n\nclass Answer(", "    novelty: list[int] | None = None\n"),
    ("gateway/pairing.py", "hands_over=self.hands_over,", "novelty=[5], "),
    ("protocol/messages/__init__.py", "Message: TypeAlias", "class Novelty(wire.Wire, frozen=True, tag=9999): ...\n"),
    ("protocol/messages/__init__.py", "    | Echo\n", "    | Novelty\n"),
    ("protocol/link.py", "Part, TimeReply", "Novelty, "),
    (
        "protocol/link.py",
        "        datagram = self._seal(topic, message)\n",
        "        if isinstance(message, Heartbeat):\n            self.send(topic, Novelty())\n",
    ),
]


def build_the_next_version(folder: Path) -> None:
    package = shutil.copytree(Path(micmesh.__file__).parent, folder / "micmesh")
    for name, text, addition in _CHANGES:
        source = (package / name).read_text()
        if source.count(text) != 1:
            raise ValueError(f"{name} no longer has {text!r} once")
        (package / name).write_text(source.replace(text, addition + text))


class UpgradedSite(Site):
    def __init__(self, folder: Path, nodes: int) -> None:
        super().__init__(folder, nodes=nodes)
        self.machines.append(_SECOND_PROXY)
        self.turns: dict[str, float] = {}  # by machine that has the next version: when it was told to stop

    def launch(self, machine: str, command: Sequence[object], secrets: Mapping[str, str], stdin: int) -> None:
        build = {"PYTHONPATH": str(self.folder / "next")} if machine in self.turns else {}
        super().launch(machine, command, {**secrets, **build}, stdin)

    async def replace(self, machine: str) -> None:
        self.say("replacing", machine)
        self.turns[machine] = self.record.now()
        process = self.processes.pop(machine)
        process.send_signal(signal.SIGTERM)
        await asyncio.to_thread(process.wait)
        self.start(machine)
        await asyncio.sleep(_TURN_S)

    def read_both_proxies(self) -> None:
        client = Client(f"{self.door},http://{address(_SECOND_PROXY)}:8700", SECRET)
        self._tasks.append(asyncio.create_task(self._follow(_CLIENT, client.events(ROOM))))

    def _command(self, machine: str) -> tuple[list[object], dict[str, str]]:
        if machine != _SECOND_PROXY:
            return super()._command(machine)
        words, secrets = super()._command("door")
        words[words.index("--state") + 1] = self.folder / machine
        return words, secrets


async def story(site: UpgradedSite) -> None:
    leader, twin = await site.begin()
    site.read_both_proxies()
    await asyncio.sleep(2 * _TURN_S)
    site.turns["nothing"] = site.record.now() - _TURN_S
    half = len(site.nodes) // 2
    for machine in (*ARCHIVE, _SECOND_PROXY, "door", *site.nodes[:half], twin, leader, *site.nodes[half:]):
        await site.replace(machine)
    await site.finish(settle_s=2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=6)
    arguments = parser.parse_args()
    build_the_next_version(arguments.out / "next")
    site = UpgradedSite(arguments.out.resolve(), arguments.nodes)
    record = tell(story, site)
    frames = [(at, event) for at, event in record.got[_CLIENT] if isinstance(event, Frame)]
    for machine, from_at in site.turns.items():
        turn = [(at, frame) for at, frame in frames if -DEADLINE_S < frame.captured_at - from_at < _TURN_S]
        late = sum(at > frame.captured_at + DEADLINE_S for at, frame in turn)
        print(f"{machine:8} {len(turn)} frames, {late} late, {sum(frame.degraded for _, frame in turn)} degraded")
    print("streams taken over:", sum(link.takeover for link in record.of(_CLIENT, SameTalker)))
    print("broken:", judge.broken(record))


if __name__ == "__main__":
    main()
