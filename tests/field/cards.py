"""A machine's sound cards, simulated beneath the real PortAudio and alsa-lib, with what Linux would say of them."""

import ctypes.util
import os
import struct
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

_SOURCE = Path(__file__).with_name("simulated_cards")
# ALSA's number for each format, its bits, and its bytes.
_FORMATS = {
    "S16_LE": (2, 16, 2),
    "S24_LE": (6, 24, 4),
    "S32_LE": (10, 32, 4),
    "S24_3LE": (32, 24, 3),
}
_SETTINGS = """
pcm_type.simulated.lib "LIBRARY"
ctl_type.simulated.lib "LIBRARY"
pcm.absent.type simulated  # PortAudio 19.6 aborts unless some device fails, as on any real machine
ctl.hw { @args [ CARD ] @args.CARD.type string type simulated }
pcm.hw { @args [ CARD DEV ] @args.CARD.type string @args.DEV.type integer type simulated card $CARD }
pcm.plughw {
    @args [ CARD DEV ] @args.CARD.type string @args.DEV.type integer type plug slave.pcm { type simulated card $CARD }
}
"""

needs_cards = pytest.mark.skipif(
    not (ctypes.util.find_library("portaudio") and Path("/usr/include/alsa/pcm_external.h").exists()),
    reason="it needs PortAudio and ALSA's headers (Debian: libportaudio2 and libasound2-dev)",
)


@dataclass(frozen=True)
class Model:
    rate_hz: int = 48_000
    other_rate_hz: int = 0  # which it has too, but at which the sound is wrong
    channels: int = 1
    format: str = "S16_LE"
    least_period_bytes: int = 64
    most_periods: int = 1024
    most_buffer_bytes: int = 2**20
    drift_ppm: int = 0


CHEAP = Model()


def tones(rate_hz: int, *pitches_hz: int) -> np.ndarray:
    """A second of each, as (channel, sample), at a quarter of full scale."""
    return np.sin(2 * np.pi * np.outer(pitches_hz, np.arange(rate_hz)) / rate_hz) / 4


def place(port: str) -> str:
    return f"usb-0000:00:14.0-{port}"


class Cards:
    def __init__(self, folder: Path) -> None:
        """A program has these cards if it is started with `environment`."""
        self._folder, self._listed = folder, folder / "sys/class/sound"
        self._listed.mkdir(parents=True)
        library, settings = folder / "card.so", folder / "alsa.conf"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-DPIC", "-O2", _SOURCE / "card.c", "-o", library, "-lasound"], check=True
        )
        settings.write_text(_SETTINGS.replace("LIBRARY", str(library)))
        self.environment = {name: value for name, value in os.environ.items() if not name.endswith("_TOKEN")} | {
            "CARDS": str(folder),
            "LD_PRELOAD": str(library),
            "ALSA_CONFIG_PATH": str(settings),
            "ALSA_PLUGIN_DIR": str(folder),  # as without libasound2-plugins
            "JACK_NO_START_SERVER": "1",
            "PYTHONPATH": os.pathsep.join([str(_SOURCE), *sys.path]),
        }

    def plug_in(
        self, number: int, port: str | None, sound: np.ndarray | None = None, model: Model = CHEAP, bus: int = 1
    ) -> None:
        """With no `port` it is built in. The sound is (channel, sample) at the model's rate, and loops."""
        sound = tones(model.rate_hz, *[1000] * model.channels) if sound is None else sound
        format, bits, size = _FORMATS[model.format]
        whole = np.rint(sound.T.clip(-1, 0.999) * 2 ** (bits - 1)).astype("<i4").reshape(-1, 1).view(np.uint8)
        limits = model.least_period_bytes, model.most_periods, model.most_buffer_bytes, model.drift_ppm
        header = struct.pack("7Ii", model.rate_hz, model.other_rate_hz, model.channels, format, *limits)
        (draft := self._folder / "draft").write_bytes(header + whole[:, :size].tobytes())

        device = self._folder / "sys/devices/pci0000:00/0000:00:1f.3"
        if port:
            (hub := device.with_name("0000:00:14.0") / f"usb{bus}").mkdir(parents=True, exist_ok=True)
            if not (hub / "version").exists():  # writing it again would empty it for a moment, as sysfs never does
                (hub / "version").write_text(" 2.00\n")
            hops = [port.rsplit(".", left)[0] for left in range(port.count("."), -1, -1)]
            device = hub.joinpath(*(f"{bus}-{hop}" for hop in hops), f"{bus}-{port}:1.0")
        (entry := device / f"sound/card{number}/pcmC{number}D0c").mkdir(parents=True, exist_ok=True)
        (self._listed / entry.name).symlink_to(entry)
        draft.rename(self._folder / str(number))

    def unplug(self, number: int) -> None:
        (self._folder / str(number)).unlink()
        (self._listed / f"pcmC{number}D0c").unlink()
