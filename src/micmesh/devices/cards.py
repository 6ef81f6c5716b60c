"""Finds sound cards and opens them, through PortAudio. journal/sound-cards.md has the reasons.

ALSA numbers cards in the order in which it finds them, so a card is known here by its place: the socket that it is
plugged into, such as `usb-0000:00:14.0-2.3`, or the device that it is built into.
"""

import atexit
import ctypes.util
import json
import os
import re
import socket
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

from micmesh.common import InputError

USB, BUILT_IN = "usb", "built-in"  # how places begin. Where Linux tells none, the place is ALSA's `hw:1,0`

_SYSFS = Path("/sys/class/sound")
_ALSA_NAME = re.compile(r"hw:\d+,\d+")
_USB_PATH = re.compile(r"(?P<hub>.*/(?P<controller>[^/]+)/usb\d+)/(.*/)?\d+-(?P<ports>[\d.]+)(/|$)")
_PERIOD_S = 0.008
_PERIODS = 64, 32, 16, 8, 4, 2  # in the card's buffer; the first rides out a stall of half a second
_GUESSED_HZ, _USUAL_HZ = (
    44_100,
    48_000,
)  # PortAudio names the first wherever it can, though most cards are clocked at 48
_LOCK = "\0micmesh-portaudio"  # an abstract socket: all users share it, and it is freed when its holder dies
_LOCK_WITHIN_S = 30.0


class Card(NamedTuple):
    place: str
    model: str


class Recording(NamedTuple):
    stream: Any  # a `sounddevice.RawInputStream` of 16-bit samples, which has been started
    rate_hz: int
    period: int  # in samples
    failure: type[Exception]  # what its `read` raises once the card is gone


def places() -> dict[str, str]:
    """Of every input that Linux lists, busy or not, by ALSA's name. It opens none."""
    found = {}
    for entry in _SYSFS.glob("pcmC*D*c"):
        card, input = re.findall(r"\d+", entry.name)
        with suppress(OSError):  # it has just been unplugged
            found[f"hw:{card},{input}"] = _place_of(entry.resolve(strict=True)) + (f"/{input}" if int(input) else "")
    return found


def _place_of(entry: Path) -> str:
    """The number of a USB bus is left out, since that too can change at a boot."""
    device = entry.parents[2]  # DEVICE/sound/card1/pcmC1D0c
    if not (usb := _USB_PATH.match(str(device))):
        return f"{BUILT_IN}-{device.name}"
    is_super_speed = float(Path(usb["hub"], "version").read_text()) >= 3  # those ports are numbered apart
    return f"{USB}{'3' * is_super_speed}-{usb['controller']}-{usb['ports']}"


def free_cards() -> list[Card]:
    """In ALSA's order. PortAudio leaves out those in use. A sound server's devices, which repeat them, go too."""
    with _alone():
        inputs, known = _inputs(_portaudio()), places()
    named = [(found[0], it["name"]) for it in inputs if (found := _ALSA_NAME.search(it["name"]))]
    return [Card(known.get(alsa, alsa), name.partition(":")[0]) for alsa, name in named]


def print_free_cards() -> None:
    """As JSON, for a program that keeps PortAudio out of its own process."""
    try:
        print(json.dumps(free_cards()))
    except InputError as error:
        sys.exit(str(error))


def record(device: str | None, channels: int) -> Recording:
    """`device` is a place, a number in PortAudio's list, or part of a name there. None is the system's default.

    The rate is one that the card has. ALSA may convert the format and the channels, but its own resampler aliases.
    """
    with _alone():
        sounddevice = _portaudio()
        if not (inputs := _inputs(sounddevice)):
            raise InputError("no sound card that records is free; plug one in, and close whatever is using it")
        card = _choose(sounddevice, inputs, device)
        if channels > card["max_input_channels"]:
            raise InputError(f"{card['name']} has {card['max_input_channels']} channel(s), and not {channels}")
        try:
            rate_hz, chosen = _own_rate(sounddevice, card), card["index"]
            if alsa := _ALSA_NAME.search(card["name"]):
                sounddevice, chosen = _portaudio(converting=True), f"{alsa[0]})"
            return _start(sounddevice, chosen, channels, rate_hz)
        except (sounddevice.PortAudioError, ValueError) as error:
            problem = str(error).partition("\n")[0]
            raise InputError(f"cannot record from {card['name']}: {problem}") from None


def _choose(sounddevice: Any, inputs: list[dict[str, Any]], device: str | None) -> dict[str, Any]:
    known = places()
    place_of = {it["index"]: known.get(found[0]) for it in inputs if (found := _ALSA_NAME.search(it["name"]))}
    if device is None or device.isdecimal():
        index = sounddevice.default.device[0] if device is None else int(device)
        matches = [it for it in inputs if it["index"] == index]
    else:
        words = ".*".join(map(re.escape, device.split()))
        matches = [it for it in inputs if device in (it["name"], place_of.get(it["index"]))]
        matches = matches or [it for it in inputs if re.search(words, it["name"], re.IGNORECASE)]
    if len(matches) == 1:
        return matches[0]
    choices = ", ".join(f"{place_of.get(it['index']) or it['index']} ({it['name']})" for it in matches or inputs)
    if matches:
        raise InputError(f"several sound cards match {device!r}; name one of {choices}")
    raise InputError(f"the sound card {device or 'default'!r} is unplugged or in use; these are free: {choices}")


def _own_rate(sounddevice: Any, card: dict[str, Any]) -> int:
    rate_hz: int = round(card["default_samplerate"])
    if rate_hz == _GUESSED_HZ:
        with suppress(sounddevice.PortAudioError):
            sounddevice.check_input_settings(card["index"], 1, "int16", samplerate=_USUAL_HZ)
            return _USUAL_HZ
    return rate_hz


def _start(sounddevice: Any, device: int | str, channels: int, rate_hz: int) -> Recording:
    """With the deepest buffer that the card gives at its shortest period, or at 8 ms.

    A card that is asked for more periods than it has makes them longer, which would delay every frame.
    """

    def open_stream(period: int, periods: int) -> tuple[Any, bool]:
        """And whether it is as asked. PortAudio's latency is the buffer, less one period."""
        with suppress(AttributeError):  # a PortAudio without ALSA
            ctypes.CDLL(ctypes.util.find_library("portaudio")).PaAlsa_SetNumPeriods(periods)
        asked_s = (periods - 1) * period / rate_hz
        stream = sounddevice.RawInputStream(rate_hz, period, device, channels, "int16", latency=asked_s)
        return stream, abs(getattr(stream, "latency", asked_s) - asked_s) < _PERIOD_S / 2

    stream, is_as_asked = open_stream(period := round(_PERIOD_S * rate_hz), _PERIODS[0])
    if not is_as_asked:
        stream.close()
        stream, _ = open_stream(period, 2)
        period = round(stream.latency * rate_hz)
        for periods in _PERIODS:
            stream.close()
            stream, is_as_asked = open_stream(period, periods)
            if is_as_asked:
                break
    stream.start()
    # PortAudio 19.6 may never return from reading a card that was unplugged. Closing the stream then hangs or crashes.
    atexit.unregister(getattr(sounddevice, "_exit_handler", print))
    return Recording(stream, rate_hz, period, sounddevice.PortAudioError)


def _inputs(sounddevice: Any) -> list[dict[str, Any]]:
    return [it for it in sounddevice.query_devices() if it["max_input_channels"]]


def _portaudio(converting: bool = False) -> Any:
    """The module `sounddevice`, started afresh, since PortAudio lists the cards only as it starts."""
    os.environ["PA_ALSA_PLUGHW"] = str(int(converting))
    is_started = "sounddevice" in sys.modules
    try:
        import sounddevice  # only here, since importing it fails on a machine without PortAudio
    except OSError:
        raise InputError("a sound card needs PortAudio; install it (Debian: libportaudio2)") from None
    if is_started:
        sounddevice._terminate()
        sounddevice._initialize()
    return sounddevice


@contextmanager
def _alone() -> Iterator[None]:
    """PortAudio opens every card to list it, so two programs that start it together hide cards from each other."""
    give_up_at_s = time.monotonic() + _LOCK_WITHIN_S
    with socket.socket(socket.AF_UNIX) as lock:
        while time.monotonic() < give_up_at_s:
            with suppress(OSError):
                lock.bind(_LOCK)
                break
            time.sleep(0.02)
        yield
