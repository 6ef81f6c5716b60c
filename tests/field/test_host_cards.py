"""`micmesh host` with microphones that come and go, and a network that it needs only for other machines' nodes."""

import asyncio
import base64
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from micmesh.commands.cli import main
from micmesh.common import InputError
from micmesh.devices.card_numbers import CardNumbers
from micmesh.devices.cards import Card
from micmesh.devices.keys import RosterFile, read_identity
from micmesh.devices.multicast import FIRST_GROUP, LOBBY, _block_of
from micmesh.protocol.security.identity import Identity, fingerprint
from micmesh.protocol.security.roster import Roster
from micmesh.proxy.programs import MICMESH
from tests.field import hosts
from tests.field.cards import Cards, Model, needs_cards, place, tones
from tests.lab.tiny_runs import wait_until
from tests.patience import PatientClient

needs_namespaces = pytest.mark.skipif(bool(hosts.why_no_namespaces()), reason=str(hosts.why_no_namespaces()))
GIVE_UP_S = 120


class Host:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process, self.said = process, ""
        self.says("#token=")
        self.owner = PatientClient("http://127.0.0.1:8700", self.said.rpartition("#token=")[2].split()[0])

    def says(self, text: str) -> None:
        while text not in self.said:
            line = self._process.stdout.readline()
            assert line, self.said
            self.said += line

    def has_nodes(self, alive: str, missing: str = "") -> None:
        """By the digits that end their names."""
        give_up_at_s, seen = time.monotonic() + GIVE_UP_S, None
        while seen != [alive, missing]:
            assert time.monotonic() < give_up_at_s, seen
            time.sleep(0.3)
            with suppress(InputError):
                nodes = asyncio.run(self.owner.status("main"))["nodes"]
                seen = ["".join(sorted(it["name"][-1] for it in nodes if it["alive"] == state)) for state in (1, 0)]


@contextmanager
def host(cards: Cards, disk: Path) -> Iterator[Host]:
    words = [*MICMESH, "host", "--disk", disk]
    with subprocess.Popen(words, env=cards.environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield Host(process)
        finally:
            process.terminate()


@pytest.mark.slow
@pytest.mark.whole_room
@needs_cards
@needs_namespaces
def test_microphones_keep_their_names_and_are_used_whenever_they_are_plugged_in(tmp_path: Path) -> None:
    cards, disk = Cards(tmp_path / "cards"), tmp_path / "disk"
    cards.plug_in(0, None)
    for number in (1, 2):
        cards.plug_in(number, f"2.{number}")
    with hosts.loopback():
        with host(cards, disk) as room:
            room.says("The input built-in-0000:00:1f.3 is not used")
            room.has_nodes("12")
            cards.plug_in(3, "2.3", model=Model(44_100))
            room.has_nodes("123")
            cards.unplug(2)
            room.has_nodes("13", missing="2")
            cards.plug_in(7, "2.2", tones(48_000, 1000), Model(channels=0))
            room.says("PortAudio has crashed")
            cards.unplug(7)
            time.sleep(2)
            cards.plug_in(7, "2.2")
            room.has_nodes("123")
        for number in (1, 3, 7):
            cards.unplug(number)
        cards.plug_in(1, "2.3", bus=2)
        cards.plug_in(2, "2.1", bus=2)
        with host(cards, disk) as room:
            room.says(f"-3 is USB Microphone, at {place('2.3')}.")
            room.has_nodes("13", missing="2")
            cards.plug_in(3, "4")
            room.has_nodes("123")


@pytest.mark.slow
@pytest.mark.whole_room
@needs_cards
@needs_namespaces
def test_a_rooms_sound_stays_on_its_machine_until_another_ones_node_is_approved(tmp_path: Path) -> None:
    def sent_to_the_room() -> int:
        """Datagrams that have left the machine since the last call. Enrolment's do not count."""
        count, lobby = 0, (int(FIRST_GROUP) >> 12) + _block_of(LOBBY)
        with suppress(BlockingIOError):
            while packet := tap.recv(2000):
                count += packet[9] == socket.IPPROTO_UDP and int.from_bytes(packet[16:20]) >> 12 != lobby
        return count

    (cards := Cards(tmp_path / "cards")).plug_in(0, "2")
    with hosts.loopback(), ExitStack() as stack:
        hosts.ip("link add eth0 type veth peer name air", "link set air up", "link set eth0 up")
        hosts.ip("address add 192.0.2.1/24 dev eth0", "route add default via 192.0.2.254")
        tap = stack.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
        tap.bind(("air", 0x800))
        room = stack.enter_context(host(cards, tmp_path / "disk"))
        room.has_nodes("1")
        assert sent_to_the_room() == 0
        hosts.ip("link set eth0 down")
        cards.plug_in(1, "3")
        room.has_nodes("12")
        hosts.ip("link set eth0 up", "route add default via 192.0.2.254")
        with suppress(OSError):  # the tap tells once that its link was down
            tap.recv(0)
        time.sleep(2)
        assert sent_to_the_room() == 0
        far = {"name": "birch-9", "public_key": base64.b64encode(Identity(bytes(32)).public_key).decode()}
        asyncio.run(room.owner.request("POST", "rooms", "main", "fleet", body={"nodes": [far]}))
        wait_until(sent_to_the_room)


@pytest.mark.parametrize(
    "words", [["Main Hall"], ["../hall"], ["2.14"], ["--interface", "wlan99"], ["--tls-cert", "none.pem"]]
)
def test_what_cannot_be_hosted_is_refused_before_anything_is_made(
    words: list[str], tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    assert main(["host", *words, "--disk", str(tmp_path / "disk")]) == 2
    said = capsys.readouterr()
    assert words[-1] in said.err and not said.out and not any(tmp_path.iterdir())


def test_a_card_at_a_new_place_takes_only_the_node_of_one_that_is_gone(tmp_path: Path) -> None:
    def numbers(*cards: Card) -> list[int]:
        return CardNumbers(tmp_path).assign(cards, [it.place for it in cards])

    a, b, desk = Card("usb-1", "Mic"), Card("usb-2", "Mic"), Card("usb-3", "Desk")
    assert numbers(a, b, desk) == [1, 2, 3]
    assert numbers(Card("usb-4", "Mic"), desk, b, a) == [4, 3, 2, 1]
    assert numbers(Card("usb-5", "Desk"), Card("usb-6", "Other"), a) == [3, 2, 1]


def test_a_built_in_input_is_used_only_until_a_usb_one_has_been_seen(tmp_path: Path) -> None:
    numbers, jack, usb = CardNumbers(tmp_path), Card("built-in-1f.3", "HDA"), Card("usb-1", "Mic")
    assert numbers.wanted([jack.place]) == {jack.place} and numbers.assign([jack], [jack.place]) == [1]
    assert numbers.wanted([jack.place, usb.place]) == {usb.place} and numbers.assign([usb], [usb.place]) == [1]
    assert CardNumbers(tmp_path).wanted([jack.place]) == set()


@pytest.mark.parametrize(
    ("key", "words"), [("main.key", ["--join"]), ("node-1/node.key", ["--join"]), ("node-1/node.key", [])]
)
def test_the_disk_of_another_room_is_refused(key, words, tmp_path, monkeypatch, capsys):
    def start(*_):
        raise AssertionError("it has started")

    (tmp_path / "node-1").mkdir()
    gateway, moved = read_identity(tmp_path / key), {f"{7:016}": (other := Identity(bytes(32)).public_key)}
    RosterFile(tmp_path / key).keep(
        replace(Roster("main", gateway.public_key, 1, b"salt"), moved=moved).signed(gateway)
    )
    for name in "Nodes", "holding":
        monkeypatch.setattr(f"micmesh.commands.host.{name}", start)
    assert (
        main(["host", *words, *[f"--trust={fingerprint(other)}"] * len(words), "--interface=lo", f"--disk={tmp_path}"])
        == 2
    )
    assert "give another --disk" in capsys.readouterr().err
