"""Recording, through the real PortAudio and alsa-lib."""

import json
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

from tests.field.cards import CHEAP, Cards, Model, needs_cards, place, tones
from tests.field.hosts import loopback

pytestmark = needs_cards

RECORD = """import sys
from micmesh.devices.sound import sound_card
read, pieces = sound_card(sys.argv[1], int(sys.argv[2])), []
while sum(map(len, pieces)) < 8000 * 2 * int(sys.argv[2]):
    pieces.append(read())
    if type(pieces[-1]) is not bytes:  # an overrun
        pieces = []
sys.stdout.buffer.write(b"".join(pieces))"""
DESCRIBE = """import json, sys
from micmesh.devices.cards import record
stream, rate_hz, period, _ = record(sys.argv[1], 1)
waiting = set()
for _ in range(20):
    stream.read(1)
    waiting.add(stream.read_available + 1)
    stream.read(stream.read_available)
print(json.dumps([rate_hz, min(waiting) / rate_hz, stream.latency]))"""
COUNT_OVERRUNS = """import json, select, sys, time
from micmesh.devices.sound import sound_card
read, overruns = sound_card("USB", 1), 0
times_s, more = [time.monotonic()], 5
print("open", flush=True)
while more:
    overruns += type(read()) is not bytes
    times_s.append(time.monotonic())
    more -= bool(select.select([sys.stdin], (), (), 0)[0])
print(json.dumps([overruns, times_s]))"""
MODELS = {
    "48 kHz": CHEAP,
    "44.1 kHz": Model(44_100),
    "both": Model(48_000, 44_100),
    "96 kHz, 24 bits, stereo": Model(96_000, channels=2, format="S24_3LE"),
    "32 kHz, 32 bits": Model(32_000, format="S32_LE"),
    "24 bits in 32": Model(channels=2, format="S24_LE"),
    "few periods": Model(most_periods=8),
    "two periods": Model(most_periods=2),
    "long periods": Model(least_period_bytes=2048),
    "a small buffer": Model(channels=2, most_buffer_bytes=2**16),
}


@pytest.fixture
def cards(tmp_path: Path) -> Cards:
    return Cards(tmp_path / "cards")


def start(cards: Cards, *words: object) -> subprocess.Popen[bytes]:
    pipe = subprocess.PIPE
    return subprocess.Popen(
        [sys.executable, *map(str, words)], env=cards.environment, stdin=pipe, stdout=pipe, stderr=pipe
    )


def spectra_db(cards: Cards, device: str, channels: int = 1) -> np.ndarray:
    """(channel, bin of 4 Hz), where a card's tone is 0 dB."""
    pcm, said = start(cards, "-c", RECORD, device, channels).communicate()
    assert pcm, said.decode()
    sound = np.frombuffer(pcm, "<i2").reshape(-1, channels).T[:, -4000:] / 32768
    return 20 * np.log10(abs(np.fft.rfft(sound)) / 500 + 1e-9)


@pytest.mark.slow
@pytest.mark.parametrize("model", MODELS.values(), ids=MODELS)
def test_speech_is_kept_and_nothing_above_8_khz_folds_into_it(cards: Cards, model: Model) -> None:
    sound = tones(model.rate_hz, 1000, 7000, 8200, 12_000).sum(0)
    cards.plug_in(0, "2", np.tile(sound / 2, (model.channels, 1)), model)
    (spectrum_db,) = spectra_db(cards, "USB") + 20 * np.log10(2)
    assert spectrum_db[[250, 1750]] == pytest.approx(0, abs=0.1)
    assert np.delete(spectrum_db, [250, 1750]).max() < -65


def test_a_card_that_has_only_16_khz_is_left_as_it_is(cards: Cards) -> None:
    cards.plug_in(0, "2", tones(16_000, 7800), Model(16_000))
    assert spectra_db(cards, "USB")[0, 1950] == pytest.approx(0, abs=0.01)


@pytest.mark.slow
def test_each_channel_is_a_microphone_and_one_microphone_may_be_on_either_input(cards: Cards) -> None:
    cards.plug_in(0, "2", tones(48_000, 1000, 2000), Model(channels=2))
    assert spectra_db(cards, "USB", 2).argmax(1).tolist() == [250, 500]
    assert spectra_db(cards, "USB", 1)[0, [250, 500]].min() > -6.1


@pytest.mark.slow
@pytest.mark.parametrize("name", MODELS)
def test_the_buffer_is_as_deep_as_the_shortest_periods_allow(cards: Cards, name: str) -> None:
    cards.plug_in(0, "2", model=MODELS[name])
    rate_hz, period_s, buffer_s = json.loads(start(cards, "-c", DESCRIBE, "USB").communicate()[0])
    assert rate_hz == MODELS[name].rate_hz and period_s < (0.022 if name == "long periods" else 0.0085)
    assert buffer_s > {"two periods": 0.007, "few periods": 0.05, "a small buffer": 0.24}.get(name, 0.5)


@pytest.mark.slow
@pytest.mark.parametrize(("stall_s", "name"), [(0.06, "48 kHz"), (0.7, "48 kHz"), (0.7, "32 kHz, 32 bits")])
def test_a_short_stall_loses_no_sound_and_a_long_one_is_reported(cards: Cards, stall_s: float, name: str) -> None:
    """The card's buffer lasts half a second. The machine may add stalls of its own, so the recorder times them all."""
    cards.plug_in(0, "2", model=MODELS[name])
    with start(cards, "-c", COUNT_OVERRUNS) as recorder:
        recorder.stdout.readline()
        for _ in range(3):
            time.sleep(0.5)
            recorder.send_signal(signal.SIGSTOP)
            time.sleep(stall_s)
            recorder.send_signal(signal.SIGCONT)
        overruns, times_s = json.loads(recorder.communicate()[0])
    stalls_s = np.diff(times_s)
    assert stalls_s.max() > stall_s / 2 and sum(stalls_s > 0.6) <= overruns <= sum(stalls_s > 0.4)


@pytest.mark.slow
def test_programs_that_start_together_each_get_their_card(cards: Cards) -> None:
    program = """import sys
from micmesh.devices.sound import sound_card
print("ready", flush=True), sys.stdin.readline()
read = sound_card(sys.argv[1], 1)
print("open", flush=True), sys.stdin.readline()"""
    with ExitStack() as stack:
        for number in range(8):
            cards.plug_in(number, f"2.{number + 1}")
        programs = [stack.enter_context(start(cards, "-c", program, f"hw:{number},0")) for number in range(8)]
        assert [it.stdout.readline() for it in programs] == [b"ready\n"] * 8
        for it in programs:
            it.stdin.write(b"\n")
            it.stdin.flush()
        assert [it.stdout.readline() for it in programs] == [b"open\n"] * 8


@pytest.mark.slow
def test_a_card_is_found_at_its_place_whatever_its_number_and_its_bus(cards: Cards) -> None:
    for numbers, bus in (((1, 11), 1), ((11, 1), 3)):
        for number, port, pitch_hz in zip(numbers, ("2.1", "2.1.4"), (1000, 2000), strict=True):
            cards.plug_in(number, port, tones(48_000, pitch_hz), bus=bus)
        assert spectra_db(cards, place("2.1")).argmax() == 250
        for number in numbers:
            cards.unplug(number)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("options", "refusal"),
    [
        (["--device", "USB"], f"several sound cards match 'USB'; name one of {place('1')} (USB Microphone"),
        (["--device", place("3")], "is unplugged or in use; these are free"),
        (["--device", "hw:1,0", "--channels", "2"], "has 1 channel(s), and not 2"),
    ],
)
def test_a_node_says_why_it_has_no_card(cards: Cards, tmp_path: Path, options: list[str], refusal: str) -> None:
    cards.plug_in(0, "1")
    cards.plug_in(1, "2")
    node = start(cards, "-m", "micmesh", "node", "--disk", tmp_path / "node", "--interface=lo", *options)
    assert refusal in node.communicate()[1].decode() and node.returncode == 2


@pytest.mark.slow
@pytest.mark.parametrize("options", [["--device", "USB"], []])
def test_a_node_runs_on_a_card_without_16_khz_until_that_is_unplugged(
    cards: Cards, tmp_path: Path, options: list[str]
) -> None:
    cards.plug_in(0, "2", model=Model(44_100, drift_ppm=80))
    words = "-m", "micmesh", "node", "--disk", tmp_path / "node", "--interface=lo", f"--trust={0:016}", *options
    with loopback(), start(cards, *words) as node:
        try:
            assert any(b"announcing" in line for line in node.stderr)
            cards.unplug(0)
            said = node.stderr.read()
            assert node.wait() == 1 and b"the sound has ended" in said and len(said) < 1000
        finally:
            node.kill()
